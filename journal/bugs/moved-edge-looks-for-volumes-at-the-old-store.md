# After `cluster move`, an edge looked for volumes at the old store

**Found by** an independent test of the operator's tools (`moved-edge-looks-for-volumes-at-the-old-store`).

**How it showed.** An edge that had followed a move called a sound volume damaged, imported into the old store, and deleted nothing.

**Cause.** A node fixed the endpoint of volume buckets as it started.

**Fix.** It takes the endpoint from the last move that it has followed (`Node.address`).

**Tests.** `WhatAMoveLeavesAloneTest.aNodeThatFollowsMovesKnowsWhereTheClusterIs` covers the address. Only the outside script covers the edge.
