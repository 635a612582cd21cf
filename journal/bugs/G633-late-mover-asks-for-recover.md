# G633: a late mover calls a healthy cluster damaged

**Found by** an independent test of the fix for [G595](G595-stalled-move-undoes-a-move-back.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** `cluster move` was stopped as it wrote its proposal. It was repeated, the cluster was moved back, and each old bucket was emptied. The first command then said that the roster was missing and asked for `recover`, in 2 runs of 2.
It left its proposal and a marker behind. Nothing moved, and a later move worked.

**Cause.** To judge by its requests, the mover keeps the root that it first resolved, and the cluster came back under another.

**Fix.** A mover that finds the bucket unusable reads the object `cluster` again. If that names another root than it did at first, the mover says that it was held up. Its proposal and marker still stay behind.

**Test.** `WhatAMoveLeavesAloneTest.aMoverThatStalledAtItsProposalDoesNotCallThatClusterDamaged`.
