# K37: a test of the heap failed on a busy machine

**Found by** the release check of 0.4.0.

**How it showed.** `EdgeIT.theHeapIsGivenBackEvenIfTheCollectorWouldNeverMarkIt` ran out of its three minutes at a load of 100 to 140.

**Cause.** The test, not the edge. Shrinking takes about eight collections. The shipped edge makes one at least every 15 s, but the test turns that off, since it would hide a missing `HeapTrimmer`. Its one client then had to fill a young generation that grows with the heap.

**Fix.** The test caps the young generation at 16 MB. Its load, its limit of 96 MiB and its three minutes are unchanged. A replica of it, one run each:

| pause between rounds of 20 requests | as it was | with the cap | with the cap and no trimmer |
|---|---|---|---|
| 0.1 s | 140 s | 80 s | 784 MiB after 240 s |
| 1 s, as a starved client | 160 MiB after 240 s | 140 s | 768 MiB after 240 s |

**Other options.** Having the trimmer allocate garbage to force the collections would change the product only to suit a flag that it never runs with. Not built.

**Test.** The same test.

**Cost.** None.
