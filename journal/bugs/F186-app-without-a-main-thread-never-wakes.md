# F186: an app whose main thread had ended never woke

**Found by** an independent test of apps and drivers.

**How it showed.** A server that started its threads and called `pthread_exit` got 503 `app-failed` for good, as one that "accepted no connection".

**Cause.** The guard looked for the listening socket in `/proc/PID/fd`, which is empty from then on.

**Fix.** For such a process it looks under the other threads. A second test found the same mistake in the example driver.

**Test.** `ListeningSocketTest.aProcessHoldsItsSocketThoughItsMainThreadHasEnded`.

**Cost.** None.
