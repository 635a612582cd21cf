# F82: one moved name outlasted the hold

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** Both apps had a download open and took 3 s to stop. The name's requests got 503 `moving` after 25 s.

**Cause.** The old slot was fenced, and only then was the new one raised: two handovers of 13 s in a row.

**Fix.** The old slot's generation is read first, and the new slot is raised above it while the old one is fenced. The slowest
request of the case then waited 13.0 s. If the old slot changes hands in between, the new one is raised again.

**Test.** `HeldRequestsTest.theNewSlotIsRaisedWhileTheOldOneIsStillBeingFenced`.

**Cost.** One more read of a binding for each move.
