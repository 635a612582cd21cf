# G502: a name with over 1,000 WebSockets moved late

**Found by** an independent test of the fix for G298 (`many-websockets`).

**How it showed.** With 1,500 idle WebSockets on a healthy app, a move held visitors for 10.6 s. Before that fix it took 0.3 s.

**Cause.** `UnfinishedRequests` merged its oldest entries as soon as it had over 1,000, into one that waits out the drain timeout. Since G298 it takes a search on another thread to learn that
an app has closed a socket, so none of those that end together could be dropped in time.

**Fix.** Only entries that are 3 s old count towards the 1,000. [G580](G580-leaving-visitors-keep-a-moved-name-dark.md) later changed how they are merged. A second limit, of 32,000, bounds the memory.

**Cost.** A run may keep that many entries for a few seconds. A move still waits for the drain timeout if it ends more WebSockets than that, or if the app takes over 3 s to read 1,000 of them.

**Test.** `ManyWebSocketsTest`. In the script the move now takes 1.1 s.
