# F199: a driver's slow `start` kept its whole slot dark in a planned move

**Found by** an independent test of apps and drivers.

**How it showed.** A box was drained while one app never listened. 57 of 345 requests for a healthy app of its slot failed.

**Cause.** A `stop` waits for the `start` to end, which may take `--start-timeout`. The neighbours had been stopped by then.

**Fix.** Such a start gets `--stop-timeout`, and is then killed. No request failed, and the slowest took 5.4 s.

**Test.** `GuardedDriverTest.norDoesAStopForLongerThanItsTimeout`.

**Cost.** That app gets no `stop`. It has served nothing.
