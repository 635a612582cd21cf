# F56: a ride-out ended if the outage took the form of throttling

**Found by.** An independent test of witnesses.

**How it showed.** With every put throttled, boxes stopped serving after 20 s. With every call throttled, a box that paused for 5 s did not serve again until the bucket was back.

**Cause.** Wardens blamed the boxes as in [F55](F55-throttled-writes-seal-live-boxes.md), and had their witnesses withdraw. An edge held back its own withdrawal
only while its reads got no answer, and a throttle is one. It makes almost no writes, so it never saw an outage of those.

**Fix.** F55's, and an edge does not withdraw of its own accord while the progress mark is late. No warden is then writing, so the withdrawal could lead to no seal.
A field in the boxes' word was considered, but the mark needs no new message, and is there when the only box is the one that has paused.

**Test.** `aBoxRidesOutThrottledWrites` and `aBoxThatStallsRidesOnAfterwards` in `OneSidedOutageTest`.

**Cost.** When all wardens have been silent for over 5 s, a withdrawal waits for the first mark of the box that takes over, and up to 0.9 s more.

**What is left.** A box that stalls in the first seconds of an outage stops until the bucket is back, in two ways:

- Its short lease runs out before its witnesses know of the outage, which takes 2 s, or 5 s for one of writes alone. They withdraw.
- Its links stall before it has sent the first beat that the outage holds up, which is at most 4.2 s. That beat names no witnesses, and may land unseen. This one was found by reading.

**Why it cannot be closed.** Let the outage begin just after the short lease has run out. The witnesses must have withdrawn, or no death would be fast, and a warden has sent the seal.
That write may land at any time, and nobody can learn its fate until the bucket is back. So the box must not serve. The same holds for a beat without witnesses, which a box must send if it is to outlive its edges.

The span could be shortened: a witness could wait until a write that began after the silence has landed, and a box could land one more beat before it gives its witnesses up. Neither was built.
The first needs a new message, and the second takes one write from the half second in which a box with a short lease of 1 s must beat.

**Since 0.6.0** both ways are closed for a stall that begins in the outage (`BoundedRideTest`). A quarter of a second before a short lease ends, the witness asks two boxes to beat, and withdraws only once one has (`WriteCheck`).
That replaces the progress mark, so dead wardens no longer delay a withdrawal. And the beat that gives witnesses up still names them, only to ride on; the next names none.

The case above is left: the stall came first, and the bucket took a write as the short lease ended. `aBoxThatStallsAsWritesBeginToBeThrottledRidesOnAfterwards` in `KnownGapsTest` shows it.
