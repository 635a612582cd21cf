# K33: two gaps in a ride-out (open)

**Found by.** The simulator, and the audit.

**A slot between owners.** Its release has been sent and no claim acknowledged as the outage begins. It is dark until the bucket is back. The old owner cannot know that no heir has claimed it,
and the heir cannot know that it has. Only the edges connect the two, and an edge's word does not raise a generation. Not tried: a release that names its heir, so that the slot is never without an owner.
The dark moment would then be that of one call and not three, but there would still be one.

**A witness restarts.** A box rides only while all its witnesses vouch, so that one withdrawal proves that it has stopped. With three edges each is a witness of every box, and a new edge cannot start without the bucket.
So one restart stops the fleet. Riding on a quorum alone is unsafe, as the planted bug `07-rides-on-a-quorum` shows. Not tried: riding on a quorum, with a quorum of withdrawals as the proof, which would make
[K25](K25-box-lost-with-its-witnesses.md) take only two lost witnesses.

**Why neither has a fix that keeps the other promises.**

- Only a stored write can pass a slot on, and an outage can begin after that write was sent and before anyone has its answer. The old owner must then take it as landed, and the heir as lost, or both might serve.
  Fewer calls make that moment shorter, never empty.
- Every set of witnesses on which a box may ride must meet every set whose withdrawal proves that it has stopped. If it rides on any two of three, the proof takes two. A site that is lost with two witnesses then needs
  `confirm-down`, where today it takes the loss of all three; and a warden of 0.4.0, which accepts one withdrawal, would let a second copy start. A restarted edge could vouch again only from a record on its disk,
  and would need the roster, the catalog and a key that boxes know, all without the bucket. That is a new kind of edge, and was not built.

**Since 0.6.0** [witnesses restart](../restarting-witnesses.md), unless two reboot together.

**Test.** `aSlotThatIsBetweenOwnersIsServedThroughAnOutage` in `KnownGapsTest`, expected to fail.
