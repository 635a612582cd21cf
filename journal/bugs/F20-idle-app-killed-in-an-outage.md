# F20: an app that turned idle in an outage was killed unasked

**Found by** an independent test of apps and the state API.

**How it showed.** The idle timeout ended while the app was frozen. It got SIGKILL and never SIGTERM, and the count that it would have saved was lost.

**Cause.** The timer for SIGKILL began when the stop was ordered, and ran on through the freeze.

**Fix.** It begins with SIGTERM, and counts only time in which apps are thawed. A seal still kills at once. Under a driver, a stop already waited for the thaw. A lapse *during* its `stop` still ends in a kill, because a stop may thaw what it signals, as `docker stop` does.

**Test.** `GuardedCommandTest.timeToStopDoesNotRunWhileTheAppIsFrozen`. The case keeps its count.

**Cost.** None measured.
