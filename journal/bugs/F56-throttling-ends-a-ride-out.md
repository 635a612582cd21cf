# F56: a ride-out ended if the outage took the form of throttling

**Found by.** An independent test of witnesses.

**How it showed.** With every put throttled, boxes stopped serving after 20 s. With every call throttled, a box that paused for 5 s did not serve again until the bucket was back.

**Cause.** Wardens blamed the boxes as in [F55](F55-throttled-writes-seal-live-boxes.md), and had their witnesses withdraw. An edge held back its own withdrawal
only while its reads got no answer, and a throttle is one. It makes almost no writes, so it never saw an outage of those.

**Fix.** F55's, and an edge does not withdraw of its own accord while the progress mark is late. No warden is then writing, so the withdrawal could lead to no seal.
A field in the boxes' word was considered, but the mark needs no new message, and is there when the only box is the one that has paused.

**Test.** `aBoxRidesOutThrottledWrites` and `aBoxThatStallsRidesOnAfterwards` in `OneSidedOutageTest`.

**Cost.** When all wardens have been silent for over 5 s, a withdrawal waits for the first mark of the box that takes over, and up to 0.9 s more.

**What is left.** It takes up to 5 s to see that the mark is late. A box whose short lease runs out in those first seconds of an outage still stops until the bucket is back.
