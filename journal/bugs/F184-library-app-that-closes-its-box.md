# F184: an embedded app that exited on a virtual thread, or closed its box, was dark for 156 s

**Found by** an independent test of the fix for [F117](F117-exit-from-a-handler-darkens-its-app.md).

**Cause.** The JDK's list of all threads leaves the virtual ones out. And `close()` in a handler waited for the handover, which waited for that handler.

**Fix.** If the JVM is shutting down and no platform thread runs its hooks, a virtual one has called `exit`. Called on a thread of an app's run, `close()` only begins the handover. The app was served again after 26 s and 2 s.

A job that the app's `close()` waits for still must not close the box: nothing shows which threads those are.

**Tests.** `LibraryIT.anAppThatCallsExitIsServedElsewhereWithinAMinute` and `soIsOneWhoseHandlerClosesTheBox`.

**Cost.** None.
