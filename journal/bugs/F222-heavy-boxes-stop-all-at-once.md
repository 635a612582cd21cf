# F222: heavy boxes that were stopped together took no turns

**Found by** an independent check of a record of requests against the promises.

**How it showed.** Four boxes of weight 12, among twelve of weight 1, all began to hand over within 0.3 s. About 6,500 slots were under way, where the queue should allow a little over 2,000. No request failed, but the queue is what keeps the 60 s in a brown-out.

**Cause.** `ShutdownQueue` turned its limit on slots into a number of boxes of the average load.

**Fix.** It counts weight. With equal weights that is the same rule. A box goes whole, so the last to go can pass the limit by its own load.

That left boxes that hold far more than their weight's share, as just after many empty ones have joined: eight of them, with 8,192 slots, all went at once. Counting each box's slots would be exact, but the roster names heirs
and not holders, so a box that has yet to release everything already counts as empty. The lightest go first, however. So a box also counts each one ahead of it as holding what it holds itself, which is an upper bound among boxes that are stopped together.
A full box that was stopped a moment before a lighter one still counts for no more than that one's load, or its own weight.
Both estimates are now gone. The roster counts the slots that each box has been relieved of since it began to shut down, and the queue adds those up. `PlacementTest.aLighterBoxWaitsForFullOnesThatWereStoppedJustBeforeIt` has the last case.

**Tests.** In `PlacementTest`, `heavyBoxesThatAreStoppedTogetherTakeTurnsByTheirWeight` and `soDoThoseThatHoldFarMoreThanTheirShare`, each seen to fail without its fix. The second case was not run on real processes.

**Cost.** Heavy boxes take longer to stop together, and one that is stopped with many light ones waits until most of those have left.
