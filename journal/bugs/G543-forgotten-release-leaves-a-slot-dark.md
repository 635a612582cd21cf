# G543: a release that the store forgot left its slot dark (fixed)

**Found by** an independent test of the fix for [K58](K58-undone-claim-is-made-twice.md), with real processes: `forgotten-handover-leaves-a-slot-dark`.

**How it showed.** A box was drained. The store forgot its release and its heir's claim, and that heir was cut off. Visitors got `no-owner`, `drain` did not return, and `status` said that none was dark.

**Cause.** The next heir found a live owner in the binding, and waited for a release. It never read that owner's beat, whose sequences prove the rollback.

**Fix.** An heir reads the owner's beat after each 20 s of waiting. Its next read of the binding then halts the fleet for `recover`. No model changes, since no write does.

**Cost.** One read in 20 s while a handover is that late.

**What that left.** A beat told of a release for 60 s, so an heir that first read the binding more than about 40 s after it found no proof.

**The rest of the fix.** The former owner states the sequence until it has seen a later claim (`FormerSlots`). It reads the binding 60 s after the slot has left, and every 60 s until then. That read shows
a forgotten release too, so no heir is needed. An upgrade in place passes those slots on. To state every former slot for good would need no read, but the first box of a fleet may have held all of them.

That costs at most one read for each handover, a minute later, and one a minute while a slot stays unclaimed. A failover has no former owner, and costs nothing.

**Tests.** In `RollbackTest`: `anHeirFindsOutThatAReleaseWasForgotten`, `evenOnceNoBeatTellsOfThatRelease` and `andThoughTheFormerOwnerIsUpgradedInPlace`.
