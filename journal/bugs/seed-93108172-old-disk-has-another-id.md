# Seed 93108172: a store's old disk is served, because it has another cluster id (fixed)

**Found by** a campaign of the simulator, at 9b886861, as `RollbackHalts`.

**How it showed.** The store lost everything at 39.9 s, and `recover` made a cluster with a new id. At 80.1 s the store came back with its old disk. The edge found another cluster
at 80.4 s, and stored its report at 80.5 s. The boxes had restarted, and remembered no later roster. They joined the old cluster, and one still served 23 s later.

**Causes.**

- The report named the edge's own cluster, and a box obeys only a report that names the cluster which it reads.
- A node that was off meanwhile took the old cluster for a stranger. An edge joined it, and a box kept out but halted nobody.
- An edge that found damage deleted its saved roster, and kept no proof. If it was killed before its report was stored, nobody knew.

**Fix.** A node that finds another cluster in its bucket addresses its report to that cluster. A node that starts takes a cluster with a lower floor for a rollback, whatever its id, if its cluster object
is older than the recovery that the node remembers. An edge keeps its report in `routes/damage.json` until it has sound routes again. All of this holds only at the address where the node saw the bucket, as
[a copied disk](G12-edge-with-a-copied-disk.md) requires.

A second field for the cluster that was found was not built. The old disk may be of format 4, and its boxes may be of 0.7.0, which would drop the field.

**Cost.** No request. An edge that runs on while its bucket is emptied and given a new `init` now halts the new cluster until `recover`, as a running box always did.

**Tests.** `OldDiskTest`, and `EdgeDataTest.itKeepsProofAgainstItsOwnBucketUntilItHasRoutesAgain`.
