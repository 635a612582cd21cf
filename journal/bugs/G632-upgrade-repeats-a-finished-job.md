# G632: an upgrade in place repeats a finished job (open)

**Found by** an independent test of the fix for [G587](G587-upgrade-forgets-an-owed-wake.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** An hourly job exited 0, and its box got SIGUSR2 five seconds later. The job ran again at the same generation, in 2 runs of 2.

**Cause.** An agent passes on the wakes that are owed, but not those that are settled. Its successor makes up for the last minute, as a new owner does.

**Why it is open.** No fix was tried.

**Test.** `UnaskedWakesTest.anUpgradeInPlaceRepeatsNoWake` is expected to fail.
