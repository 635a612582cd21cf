# F202: a freeze killed an app whose start script used job control

**Found by** an independent test of apps and drivers.

**How it showed.** With `set -m; server & fg %1` and one short outage, 8 of 8 apps exited with status 147, and their requests got 502.

**Cause.** Without cgroups, SIGSTOP went to the youngest process first. The shell saw its job stop, and `fg` returned.

**Fix.** A job's parents are stopped before it, and continued after it. Sending the signals in that order is not enough, since a shell that is woken looks at its children once more. So the guard waits until it has stopped,
but only in a freeze's first 100 ms: on a machine that is too busy for that, the deadline comes first. No app lost its run. The example driver does much the same.

**Test.** `GuardedCommandTest.shellWithJobControlIsStoppedBeforeItsJobAndContinuedAfterIt`.

**Cost.** Two system calls for each process in a freeze, and up to 100 ms of its 350.
