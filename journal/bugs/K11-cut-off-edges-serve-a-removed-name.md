# K11: cut-off edges serve a removed hostname

**Found by** the documents, which described it. An independent test of the catalog then showed it.

**How it showed.** Both edges lost the bucket, which the box and the operator still reached. A removed hostname was served, and its POSTs saved, for as long as it was watched.

**Cause.** Boxes learnt the catalog's version only from edges.

**Fix.** An edge that has been cut off for 15 s asks, once a second, a box that still reaches the bucket. The box reads the catalog's head and puts its version in its word (`CatalogVersion`).
From 30 s on, the edge refuses everything once that is newer than its own. The case stops after 29 s, as it does when another edge sees the change.

A plain time limit would also stop edges when nothing has changed, and would end a ride-out.

**Test.** `EdgeWithoutBucketTest.whenEveryEdgeIsCutOffTheBoxesTellThemOfARemoval`.

**Cost.** If every edge is cut off, any change to the hostnames stops them all. One read a second for each such edge, and one new link message, which 0.4.0 skips.
