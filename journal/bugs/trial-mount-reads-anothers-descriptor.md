# The trial mount's loop read from a descriptor that was no longer its own

**Found by** CI, in which `StalePagesTest` failed once with "a trial mount did not work".

**Cause.** The probe closed its device while its loop still watched it. The loop waits once between two tasks, and by then the number could be another's. In the test that was the next probe's pipe or device. A box makes this probe only on kernels before 6.19.

**Fix.** It stops watching first, as a volume's session does. That costs nothing.

**Test.** None forces the race. With a pause of up to 20 ms put in after the close, 10 of 2,285 probes failed in that way before the fix, and none of 4,306 after it.
