# X9: the roster forgot a first heir that may still ride

**Found by** the author of [first heirs](../only-the-claim.md), whose model had an exception for it.

**How it showed.** A dead owner's first heir was replaced, and then sealed while it might be riding out an outage. Once its successor had been replaced too, a claim of the dead owner's binding did not await it.
Had the store forgotten the first heir's claim, two boxes would have served. It was shown with a roster and a binding, and not with a fleet.

**Cause.** The roster has one former heir for each slot, and a departure names only the slots whose heir the box was as it left.

**Fix.** When the roster overwrites a former heir whose departure is unconfirmed, it adds the slot to that departure. It does so only in format 5, so that every node computes the same roster.

| option that was not built | why not |
|---|---|
| A departure names every slot whose former heir the box is | The first box of a fleet is that for nearly all. Commands avoid the slots that a rider's departure names. |
| Await every box that was sealed in a ride since the owner | On a sound store, one box that is lost with its witnesses would keep other boxes' slots dark. |

**What is left** belongs to [K58](K58-undone-claim-is-made-twice.md): a box that is replaced twice while it is still a member is not the one that a claim asks.

**Cost.** A number in the roster for each such slot, until the departure is confirmed. A claim that would have waited after one replacement now also waits after two.

**Tests.** `OrphanTest`. `heirs.pml` breaks `WITHOUT_KEEPING_A_SEALED_FORMER_HEIR`.
