# G594: a move rewrote objects that were not the cluster's

**Found by** reading the code, and then shown on real processes.

**How it showed.** After `cluster move`, `apps/logo.png`, `state/prod.tfstate`, `catalog/spring.pdf` and `rosters/2024-team.csv` no longer had their contents in the source.

**Cause.** The mover froze every key in the cluster's folders, which puts a header before the body.

**Fix.** Of the keys that a listing shows, it takes only those that have the form of the cluster's own. What the roster, the catalog and the bindings name is carried as before.
A snapshot's key must now end in a unique id. By reading, a warden would have deleted that last file once the roster's epoch passed 2024.

**Cost.** None seen. An object with just such a key as the cluster makes, like `apps/7` or any directly under `beats/`, is still taken for the cluster's.

**Test.** `WhatAMoveLeavesAloneTest.foreignObjectsInTheClustersFolders`.
