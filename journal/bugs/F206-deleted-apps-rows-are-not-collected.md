# F206: an edge did not collect the rows of an app that was deleted after it had counted them

**Found by** an independent test of the operator's tools.

**How it showed.** An app's 110,000 hostnames were removed, and it was deleted five minutes later. The rows stayed, in 2 of 2 runs.

**Cause.** An edge remembers how many tombstones a collection had to keep, and lowered that only when there were fewer. A deletion leaves as many as before.

**Fix.** It is lowered to the number that are removed and not deleted. [F252](F252-revived-apps-rows-are-not-collected.md) later replaced the number with a general rule.

**Test.** `TombstoneCollectorTest.anEdgeCollectsByItselfOnceThereAreMany`, with an app that is deleted later.

**Cost.** Two more passes over an edge's rows every five minutes. Not timed.
