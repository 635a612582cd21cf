# K19: a rejoined heir claims its oldest orphans too late (open)

**Found by.** The simulator's campaign at the reference size, seed 79500009; see [late claims](../late-claims.md).

**How it shows.** 600 boxes have 16,384 slots. One site is cut off, a brown-out begins, and as that site returns a second is cut off. Some orphans of the first cut pass the 60 s.

**Cause.** A box makes one or two claims a second in such a brown-out, in the order in which it was given the slots. Nothing tells it which have been dark the longest.
In the seed, the heir spent its calls on slots that others still held. In the test it spends them on orphans of the second cut, while one of the first waits.

**Tried.** Slots that were found to be held went behind all first tries for 20 s. Three draws missed the deadline as before, with the same heirs. It was not kept.

**Left to try.** Have the roster say since when each slot's heirs have been changing, and queue claims by that. With an edge running, slots that requests wait for already go first.

**Test.** `orphansAreReboundThoughTwoSitesAreCutOffInTurnInABrownOut` in `KnownGapsTest`, expected to fail. Six scripts at a quarter of the size kept the deadline.
