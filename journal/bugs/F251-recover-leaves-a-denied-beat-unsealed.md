# F251: `recover` dropped a member whose beat it had barred and not sealed (the checker's fault)

**Found by** the simulator's campaign, seed 1072411583 at the commit that reads an unanswered claim back.

**How it showed.** While `recover` waited out the leases, the store began to give a false 404 for one barred beat, and its clock stepped forward seven minutes. `OnlySealedLeave` then failed.

**Cause.** A beat that gives a 404 and is listed as two minutes old counts as deleted, since SeaweedFS lists deleted beats for good (`CheckedGet`). So there was nothing to seal. The box had stopped:
`recover` waits out the longest lease by its own clock, whatever beats it finds. The checker excused a beat that was deleted, and not one that the store only showed as deleted.

**Change.** The checker allows just that: a recovery, a 404 that the store gave for this very version, and a stamp of that age. It still demands that the member has stopped. The product is unchanged.

**Weighed.** `recover` could tell the two apart by trying to create the key, as a warden does. That adds a write which may land late, and would prove nothing that the wait does not.

**Test.** `DamageTest.aBeatThatTheStoreDeniesAndListsAsOldDoesNotHoldUpARecovery`, which fails under the old checker, and sees the box join again.
