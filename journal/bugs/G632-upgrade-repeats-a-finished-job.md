# G632: an upgrade in place repeated a finished job

**Found by** an independent test of the fix for [G587](G587-upgrade-forgets-an-owed-wake.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** An hourly job exited 0, and its box got SIGUSR2 five seconds later. The job ran again at the same generation, in 2 runs of 2.

**Cause.** An agent passed on the wakes that were owed, but not those that were settled. Its successor made up for the last minute, as a new owner does.

**Fix.** It passes on each app's place in its schedule, and its [whole state](../app-phases-and-jobs.md): phase, reasons to run, and the job's tries.

**Cost.** 0.6.1 passes on none of that, so the one upgrade from it can still repeat a job of the last minute.

**Tests.** `UnaskedWakesTest.anUpgradeInPlaceRepeatsNoWake`, and `JobsTest.anUpgradeInPlaceNeitherEndsNorRepeatsIt`.
