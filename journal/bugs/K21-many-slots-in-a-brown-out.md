# K21: 16,384 slots are not all claimed within 60 s in a brown-out (open)

**Found by.** The simulator.

**How it shows.** 600 boxes start cold on a store whose tags are not MD5s. A slow bucket with a third of its capacity takes 58 s. If it also fails a tenth of the calls,
as the promises allow a brown-out to, the 60 s are missed.

**Cause.** 32,768 requests, at the 740 a second that beats and polls leave, take 44 s before any retry, and before the heirs have read the roster.

**Tried.** No fix. The seven slow standbys of seed 75500156 were not traced.

**Left to try.** Record the created objects' tags, or list them, so that a first claim needs no read on any store.

**Test.** `sixteenThousandSlotsAreClaimedInABrownOutThatAlsoFailsCalls` in `KnownGapsTest`, expected to fail. At a quarter of the size it keeps the deadline.
