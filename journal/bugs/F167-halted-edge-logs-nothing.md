# F167: an edge that started into a halted fleet logged nothing

**Found by** `DamageIT`, which failed when the box halted the roster before the edge's first read.

**How it showed.** The edge refused every request as `damaged`, and its log gave no reason.

**Cause.** A node logged damage that it had found or been told of, and not a halt that it only obeyed. A wrong guess came first: that the test had read the log before the log's thread wrote it. Waiting two minutes changed nothing.

**Fix.** An edge logs each halt that it reads.

**Test.** `DamageIT.aBoxThatWasStoppedThroughARestoreRemembersTheNewerBucket` failed twice running without the fix, on a busy machine.

**Cost.** None.
