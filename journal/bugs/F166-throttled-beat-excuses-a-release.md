# F166: a throttled beat now and then kept a slot dark

**Found by** an independent test of the fix of [F139](F139-throttled-prefix-ends-a-box.md), which caused it.

**How it showed.** A box's release could not land, and one of its beats was throttled every ten seconds. The slot was still dark after 100 s, so [F64](F64-release-that-cannot-land.md) was back.

**Cause.** Any throttled write started the 30 s again after which such a box seals itself.

**Fix** (7fe0389). Only a throttled write of a binding does.

**Test.** `UnwritableBindingsTest.itDoesSoThoughABeatIsThrottledNowAndThen` fails without the fix.

**Cost.** None known beyond F139's.
