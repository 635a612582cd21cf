# F175: state that a recovery finds outside its app's slot outlives `apps delete` (open)

**Found by** an independent test of the fix for [F133](F133-mended-split-app-leaves-its-state.md), whose twin it is.

**How it shows.** A disk is lost, and the hostnames are added again in another order. A backup of `apps/` is then put back, and `recover` reports state outside its app's slot. After `apps delete`, a collection and one more `recover`,
a new customer who asks for that app by name starts with the former one's count of 7.

**Cause.** By reading: `DamagedCatalog.withStrays` makes a row for each other slot that the catalog names, and none for one that only `SurvivingState` finds. So the deletion never purges it.

**Left to try.** Make such a row for those slots too.

**Test.** `open-bugs/F175-stranded-state-outlives-its-deletion.cjs`, expected to fail.
