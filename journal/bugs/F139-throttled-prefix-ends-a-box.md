# F139: while the store throttled `apps/`, one move made a box kill all its apps

**Found by** an independent test of the core. The fix of [F64](F64-release-that-cannot-land.md) caused it, so no release had it.

**How it showed.** A release was throttled for 30 s, and the box sealed itself. Nobody could claim its other slots, and a fifth of the bystanders' reads failed.

**Cause.** Only throttling of the bucket as a whole excused a release. Beats and reads kept that share low.

**Fix.** Any throttled write starts the 30 s again. A store throttles a prefix for all its clients, so no heir would do better.

**Test.** `aMoveWhileEveryWriteOfABindingIsThrottledEndsNoBox` in `OneSidedOutageTest`. In the tester's script, 598 of 598 reads pass.

**F166.** "Any throttled write" was too wide. An independent test of this fix throttled one beat every ten seconds, and F64 was back: the slot was still dark after 100 s. Only a throttled write of a binding counts now.
`UnwritableBindingsTest.itDoesSoThoughABeatIsThrottledNowAndThen` fails without that.

**Cost.** If something throttles one box's writes of bindings alone, the slot that it is handing over stays dark until that ends, or the box is evicted.
