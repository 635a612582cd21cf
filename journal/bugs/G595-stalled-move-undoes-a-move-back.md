# G595: a stalled `cluster move` undid a move back

**Found by** reading the code, and then shown on real processes.

**How it showed.** `cluster move` was stopped before its first request. It was repeated, the cluster was moved back, and each old bucket was emptied. The first command resumed, and moved the cluster again.

**Cause.** As [G491](G491-late-call-undoes-a-drain.md): it did not look at what had happened since it was given.

**Fix.** The object `cluster` at the top of a bucket is stamped when the cluster comes there. A mover proposes nothing if that was after its command. The one under the root would not do, since it reads with its first stamp.

**`cluster upgrade` needs no such check.** No command undoes a conversion, so a late one finds format 3, and does only what a repeat does.

**Cost.** One more read. [N13](N13-stall-before-the-first-read.md)'s remainder applies.

**Test.** `WhatAMoveLeavesAloneTest.aClusterThatHasMovedBackSinceTheCommandWasGiven`.
