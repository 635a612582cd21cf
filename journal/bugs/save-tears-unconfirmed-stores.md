# A save could hold a later store into a mapping without an earlier one

**Found by** the author of [the wait for mapped stores](../mapped-stores.md).

**How it showed.** An app counts in two mapped files, one after the other. In a save, the two counts were far apart, which no SIGKILL could leave.
On a real box, five kills of the keeper left the first count ahead by 2,117, 1, 7,741, -70 and 1,311.

**Cause.** Every save followed a write-back, so it had all stores that were confirmed. But the app ran on while the kernel sent its pages.
A page that was sent early missed stores that a later page, or a later `write`, had.

**Fix.** Every cut waits until the tree shows one moment (`WriteBacks.beforeCut`). It does so after a write-back in which nothing came. After two in a row that were not quiet,
the keeper freezes the run's cgroup for the next one. The five kills then left 0, 0, 1, 1 and 0. [The options and the cost](../mapped-stores.md#one-moment) are on the other page.

**Test.** `MappedStoresTest.aSaveShowsOneMomentOfAnAppThatKeepsStoring`.
