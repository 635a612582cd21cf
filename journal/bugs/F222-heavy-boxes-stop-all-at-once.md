# F222: heavy boxes that were stopped together took no turns

**Found by** an independent check of a record of requests against the promises.

**How it showed.** Four boxes of weight 12, among twelve of weight 1, all began to hand over within 0.3 s. About 6,500 slots were under way, where the queue should allow a little over 2,000. No request failed, but the queue is what keeps the 60 s in a brown-out.

**Cause.** `ShutdownQueue` turned its limit on slots into a number of boxes of the average load.

**Fix.** It counts weight. With equal weights that is the same rule. A box goes whole, so the last to go can pass the limit by its own load.

Counting each box's slots would be exact, but the roster names heirs and not holders: a box that has yet to release everything already counts as empty. So, by reading, boxes that hold far more than their weight's share still go too soon,
as just after many empty ones have joined.

**Test.** `PlacementTest.heavyBoxesThatAreStoppedTogetherTakeTurnsByTheirWeight`, seen to fail without the fix.

**Cost.** Heavy boxes take longer to stop together.
