# F210: the guard of a hung agent killed its successor's apps

**Found by** an independent test of the fix for [F182](F182-failed-start-leaves-an-app-running.md), which brought it.

**How it showed.** A driver's agent was stopped while its apps slept, and another took its name. All four of the new one's apps were killed.

**Cause.** A guard kills unknown apps only while it has a lease. But with no runs, nothing made it notice that the lease had ended.

**Fix.** It looks at the clock first.

**Test.** `GuardedDriverTest.guardWhoseLeaseEndedWhileItsAppsSleptLeavesATwinsAlone`.

**Seen to fail** in an independent review. Without the look at the clock, the twin's app was killed.

**Cost.** None.
