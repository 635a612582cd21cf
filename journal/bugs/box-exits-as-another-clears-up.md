# A box exited as it started, while another cleared up after a dead one

**Found by** [the container fleet](../at-the-limits.md), in both of two runs. The guard ended with "this box cannot run containers: nftables: … Operation not permitted". It may be why [a box exited in 0.7.0's run](X12-box-that-exits-leaves-no-trace.md), whose code was the same, but that log is gone.

**Cause.** Boxes of one machine lock a subnet by making a table that they own. When that failed, a box listed the tables to see whether another held it. If the holder had let go in between, as one that only clears up does at once, the box took the failure for a fault of the machine's.

The fleet's log line was cut before it named the statement. Twelve routers that came and went in one namespace gave the same error, for this statement, once in 96 lives.

**Fix.** After a failure the box makes and deletes a table of another name, in one transaction. If that works, the subnet was another's.

**Cost.** One transaction in place of one listing.

**Test.** `TakingSubnetsIT`.
