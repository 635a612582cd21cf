# A volume grew past what its box would open again

**Found by** an independent test of volumes (`volume-is-too-large-to-open-again`).

**How it showed.** An app made 80,000 files with long names, and none was refused. After a restart its box had "no memory for its index", though it held no other volume.

**Cause.** Growth was bounded by the tree's own measure of its memory. Loading reserved five times the index's size, which fits short names, and is two and a half times too much for long ones.

**Fix.** Loading uses the tree's measure too, from the count of files in the root and the size of the layers (`Usage.memoryOf`). It errs low, and the true figure replaces it once the tree is read. Storing the exact figure was weighed, but volumes of 0.7.0 would have needed the estimate anyway.

**Cost.** A load of a volume with very many extents is underestimated for as long as it takes. The heap has room for that beside its pools.

**Tests.** `IndexTest.aTreeIsNotExpectedToTakeMoreMemoryThanItDidAsItGrew`, and `aVolumeThatGrewUntilItWasRefusedCanBeOpenedAgainAndLeavesRoomForSmallOnes` in the keeper's `LimitsTest`.
Its test of a refused index had a heap in which that index does fit, and was refused only by this bug. It now has 4 MiB in place of 6.
