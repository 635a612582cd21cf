# F251: `recover` dropped a member whose beat it had barred and not sealed (the checker's fault)

**Found by** the simulator's campaign, seed 1072411583 at the commit that reads an unanswered claim back.

**How it showed.** While `recover` waited out the leases, the store began to give a false 404 for one barred beat, and its clock stepped forward seven minutes. `OnlySealedLeave` then failed.

**Cause.** A beat that gives a 404 and is listed as two minutes old counts as deleted, since SeaweedFS lists deleted beats for good (`CheckedGet`). So there was nothing to seal. The box had stopped:
`recover` had barred it, and waited out the longest lease. The checker excused a beat that was deleted, and not one that the store only showed as deleted.

**Change.** The checker allows just that: a recovery, a 404 that the store gave for this very version, a stamp of that age, and a member that has truly not beaten for the longest lease. It still demands that the member has stopped.
The first form lacked the last condition. An independent review found that, and with it [F266](F266-recover-skips-a-live-denied-beat.md), in which the beat is live and was never barred.

**Weighed.** `recover` could tell the two apart by trying to create the key, as a warden does. That adds a write which may land late, and proves nothing more of a beat that is barred or has stood through the wait.

**Test.** `DamageTest.aBeatThatTheStoreDeniesAndListsAsOldDoesNotHoldUpARecovery`, which fails under the old checker, and sees the box join again.
