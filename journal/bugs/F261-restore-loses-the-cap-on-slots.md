# F261: a restore kept a low `budget`, and lost its cap on `slots`

**Found by** an independent test of the operator's tools.

**How it showed.** `budget=100` was set after a backup. After the restore, `recover` and a large import, rebinding took 85 s, as in [F65](F65-low-budget-before-the-import.md).

**Cause.** The boxes bring the budget back through `rosters/choices`, but the cap is in the catalog, which had gone back.

**Fix.** A recovery that takes a lower budget than the bucket's roster has lowers `slots` as `cluster set` does, and says so. An independent test then set the budget during a backup, so that only the catalog
was older. So it also does if a budget is below the default, and the limit is more than that allows even a fleet of no boxes.

**Test.** `RecoveryTest.aLowBudgetThatOutlivesItsCatalogCapsTheSlotsAgain` and `soDoesOneThatOnlyTheCatalogHasMissed`, seen to fail without the fix.

**Cost.** The sum is made for the boxes whose beats it finds. An emptied bucket has none, so its cap can be a little high: 63.7 s by the worst-case sum, with two boxes. There `recover` also says to set the budget again.
