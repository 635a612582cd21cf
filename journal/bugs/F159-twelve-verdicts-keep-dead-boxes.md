# F159 and F165: a warden waits for twelve verdicts in a row that never come

**Found by** an independent test of the fix for [F55](F55-throttled-writes-seal-live-boxes.md). The simulator's seeds 1070500232 and 1070505743 look like F159 too; they were not traced.

| | how it showed | cause | fix | the case now |
|---|---|---|---|---|
| F159 | Boxes that booted before the store were dark for 41 s, or for good if every tenth write failed. | An agent that waits for its name has no beat, and got one verdict with each mark. | It renews the mark at once while it doubts. 18 verdicts in 20 count as twelve in a row. | 16 s |
| F165 | With half of the writes throttled, a dead box stayed for over 130 s. | Twelve in a row then take 8,000 writes, and the grace stood still meanwhile. | A box that has been silent for 34 s, while thirty of the warden's writes landed at least 0.4 s apart, has had its chance. | 34 s |

Both controls pass. The thirty writes scale the wait: the worse the bucket, the longer they take. Two failed reads in a row start them again. No seal comes before its lease has been watched.

| simulated: writes, their spacing, silence | a death is known, at 50% | live boxes sealed in spells of 60 s, at 80% |
|---|---|---|
| No bound | up to over 120 s | 1 in 480 |
| 16, 0.8 s, 28 s | 30 s | 3 in 160 |
| 20, 0.8 s, 33 s | 37 s | 3 in 240 |
| **30, 0.4 s, 34 s** | 35 s; 39 s at 60% | 3 in 480 |

**Two more came up.** Under a throttle of all calls, a box whose last two beats were lucky called itself unwell, in 8 draws of 24; any throttled write in 40 s now excuses its reads.
And in one draw of 48, a box with a stretched lease missed 20 s of beats and was sealed. While beats are hard to get through, it has one period more.

**Tests.** `BootBeforeTheStoreTest`, `HalfTheWritesRefusedTest` and `RefusedWritesTest`. Without the fixes, three and four of the first two's five rows fail.

**Cost.** The needless seals in the table. A box with a 20 s lease is sealed up to 6 s later while beats are hard. An agent with no beat still seals nobody while half of the writes fail, until thirty of its marks have landed.
