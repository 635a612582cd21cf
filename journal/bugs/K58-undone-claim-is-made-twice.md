# K58, G16: a claim that the store has undone is made twice (narrowed)

**Found by** the simulator, seed 5030461 at 1edc35cf. An independent test showed it on real processes, with two copies for 9.8 s (`suspected/released-binding-put-back-gives-two-owners`).

**How it shows.** The store takes one binding back to a version with no live owner. Before the real owner has looked, it drains or misses two beats, and its heir or standby reads the binding.
That box claims it, and two boxes hold the slot.

**What was done.** An edge never routed to the second box if it had heard the first, since the generation was no higher. But it told nobody, so the overlap lasted until the owner reached its binding.
Only one claim can land on a version, so one generation in the word of two boxes proves a rollback. The edge now refuses every request and has the fleet halted, which takes a few seconds.

**Fix.** A beat now [states the sequences](../sequences-in-beats.md) of its box's bindings. Before a box takes a slot from a member, or in its stead, it reads that member's beat. If the binding is behind it, the box claims nothing and halts the fleet.

**A claim that was undone before its box's next beat left no trace.** A claim is now [served only after that beat](../sequences-in-beats.md#claims-alone-wait).
Since 0.7.0 a dead owner's first heir serves at once, and [the others wait for it](../only-the-claim.md#the-first-heir-does-not-wait-for-a-beat).

**The catalog.** In [seed 7506219](../campaigns-0.6.0.md#before-the-release) the numbers of two forgotten versions were used again, so a fence let an old route through. A change is confirmed only once the head's spare copy has it,
and writers were reading that copy anyway. They now compare the two, and refuse a head that is behind. A command waits for the slower of the two reads. In a stream of changes the copy last seen is used.

**If the beats are forgotten too, no further write helps.** Take two histories. In one, heir A is cut off before it writes anything. In the other, all its writes are acknowledged, it serves and is cut off, and the store forgets them all.
Every other box sees the same in both, however many objects A wrote. In the first, a standby must take the slot. So it does in the second, and only [a wait of a whole lease](K1-forgotten-beat-seals-a-serving-box.md#the-wait-to-wake-built) keeps the two apart.

Three narrower cases need only the claim to be forgotten, and have no test: the second box read the beat just before it told, it cannot read that beat for 3 s, or the first box is not the one that it asks.
By reading, that includes two first heirs: one by a receipt whose warden then died, and another by the roster. The second does not wait, and only an edge that heard of the first can tell.
The catalog also has what is left of [K60](K60-recover-drops-an-app-imported-again.md).

**Tests.** In `RollbackTest`: `anHeirTakesNoReleasedVersionFromALiveOwnerThatCannotReadIt`, `noTwoBoxesHoldASlotWhoseClaimIsUndone`, `anEdgeThatHasHeardOfTheClaimHaltsTheFleet`
and `noChangeIsMadeOnTopOfACatalogThatHasForgottenOne`. `norIfNoBeatHasToldOfTheClaim` shows the wait, and `norIfThoseBeatsAreForgottenToo` is expected to fail. Both need a lease on which a first heir waits too. `FirstHeirTest` has the rest.
