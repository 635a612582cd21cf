# A save can hold a later store into a mapping without an earlier one

**Open.** `MappedStoresTest.aSaveShowsOneMomentOfAnAppThatKeepsStoring` shows it, and is expected to fail. It was found while [output was made to wait for mapped stores](../mapped-stores.md).

**How it shows.** An app counts in two mapped files, one after the other. In a save, the two counts are far apart, which no SIGKILL could leave.

**Cause.** Every save follows a write-back, so it has all stores from before that began, and with them all that were confirmed. But the app runs on while the kernel
sends its pages. A page that was sent early misses stores that a later page, or a later `write`, has.

**What would fix it.** The run would have to be frozen from the start of a write-back until the cut. The keeper cannot freeze a run, and a large write-back over a slow link would
stop the app for as long as it takes. It was not built. To repeat the write-back until one finds nothing never ends for a busy app.
