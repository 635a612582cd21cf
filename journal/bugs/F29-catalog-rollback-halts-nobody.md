# F29: a catalog that went back halts nobody

**Found by** an independent test of recovery.

**How it showed.** `catalog/` was restored from before a removal. The running edge refused everything, `status` exited 0, and a new edge served the removed hostname.

**Cause.** The catalog's follower kept its damage to itself.

**Fix.** It hands proof of a rollback to the roster's follower, which [halts the fleet](F28-edge-cannot-halt.md). A missing or corrupt object is no such proof, since it may turn out intact.
Nor is a head that a later recovery wrote, or a read that began before a recovery ended: either would halt the fleet again after `recover`.

**Tests.** `RollbackTest.aCatalogThatGoesBackHaltsTheFleet`; the simulator's `RollbackHalts`.

**Cost.** Restoring the catalog alone stops every box until `recover`. Running edges already refused everything.
