# F139: while the store throttled `apps/`, one move made a box kill all its apps

**Found by** an independent test of the core. The fix of [F64](F64-release-that-cannot-land.md) caused it, so no release had it.

**How it showed.** A release was throttled for 30 s, and the box sealed itself. Nobody could claim its other slots, and a fifth of the bystanders' reads failed.

**Cause.** Only throttling of the bucket as a whole excused a release. Beats and reads kept that share low.

**Fix.** Any throttled write starts the 30 s again. A store throttles a prefix for all its clients, so no heir would do better.

**Test.** `aMoveWhileEveryWriteOfABindingIsThrottledEndsNoBox` in `OneSidedOutageTest`. In the first case, 598 of 598 reads pass.

"Any throttled write" was too wide, and only one of a binding counts now: see [F166](F166-throttled-beat-excuses-a-release.md).

**Cost.** If something throttles one box's writes of bindings alone, the slot that it is handing over stays dark until that ends, or the box is evicted.

**Since then.** The slot goes by [a release through the beat](../release-through-the-beat.md), and no box seals itself for this. `ReleaseThroughTheBeatTest.aSlotLeavesABoxWhoseReleaseAloneIsThrottled` has it.
