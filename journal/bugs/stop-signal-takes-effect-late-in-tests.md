# A test's box answered after it had been sent SIGSTOP

**Found by** `SilentBoxIT`, on a machine with a load of 200.

**Cause,** by reading. `kill` returns once the signal is queued. The process stops only when the thread that takes the signal gets a core, and its other threads answer meanwhile.

**Fix.** The tests' `Daemon.signal` waits until a thread has stopped, by which time the kernel has told all the others. No test's limits changed.
