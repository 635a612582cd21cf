# F175: state that a recovery finds outside its app's slot outlived `apps delete`

**Found by** an independent test of the fix for [F133](F133-mended-split-app-leaves-its-state.md), whose twin it is.

**How it showed.** A disk is lost, and the hostnames are added again in another order. A backup of `apps/` is then put back, and `recover` reports state outside its app's slot. After `apps delete`, a collection and one more `recover`,
a new customer who asks for that app by name starts with the former one's count of 7.

**Cause.** `DamagedCatalog.withStrays` made a row for each other slot that the catalog names, and none for one that only `SurvivingState` finds. So the deletion never purged it.

**Fix.** Those slots get their `-slot-N` row too.

**Test.** `MixedBackupTest.deletingAnAppRemovesStateThatWasFoundOutsideItsSlot`, which fails without the fix. The script that showed it on real processes passes, with its control, and is deleted.

**Cost.** One row for each such slot, until the app is deleted.

An independent test broke this fix beside 0.4.0 ([F213](F213-stray-row-misleads-0.4.0.md)), and with a lost head ([F215](F215-state-without-rows-is-not-named.md)).
