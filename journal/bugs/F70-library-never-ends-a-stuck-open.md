# F70 and F101: the library never ended a stuck `open`, nor handlers that used every core

**Found by** two independent tests of the library.

**How they showed.** An `open` that waited for a database hung its app, and kept the box from joining again after a pause (F70). Two handlers that computed, on two cores, were never interrupted:
the drain timed out, and both hostnames were dark for minutes beside a healthy box (F101).

**Cause.** The run's own virtual thread did the interrupting. It cannot interrupt itself in `open`, and it gets no carrier while handlers hold them all.

**Fix.** `EmbeddedRun` sends every interrupt from the caller or a timer. A stuck `close` had the same flaw: it is still waited for in a planned move, and is interrupted 3 s after the app is lost.

**Not taken.** Platform threads for handlers would also spare the neighbours of a busy app. But an interrupt does not end a platform thread's blocking socket read, which is the commoner way to be stuck.

**Tests.** Three in `EmbeddedAppsTest` fail on 0.4.0. Both cases and their controls pass.

**Cost.** None. Code that ignores interrupts still blocks its box: a JVM cannot kill a thread.
