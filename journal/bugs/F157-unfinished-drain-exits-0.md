# F157: a box that handed nothing over exited 0

**Found by** writing the missing test for a drain that does not finish.

**How it showed.** A box got SIGTERM while the bucket was away. It killed its apps, left their slots to the lease, and exited 0.

**Cause.** Only damage and the drain's time limit counted as failure, and a box without the bucket gives up long before that limit.

**Fix.** A drain has failed if its incarnation ends with a slot still held.

**Test.** `UnfinishedDrainIT`.

**Cost.** None.
