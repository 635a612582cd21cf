# The repeat of an interrupted import imported again

**Found by** an independent test of the fixes to the operator's tools (`repeated-import-acts-twice`), before any release had them.

**How it showed.** An import with a request id was killed after its edit had landed. The app confirmed a write. The repeat replaced the volume again, and left that write only in an `undo` snapshot.
It took an archive that was packed afresh, or a first call by 0.7.0.

**Cause.** [An earlier fix](import-with-a-used-id-is-confirmed-and-dropped.md) put the archive's digest into the snapshot's name. That name is all that shows a repeat that the edit was made, so another digest, or none, looked like a new edit.

**Fix.** A repeat looks for any snapshot of its request. One with another digest refuses it, and one with none counts as its own. So does a stored result with none.

**Cost.** None.

**Test.** `EditsTest.soDoesTheRepeatOfAnImportThatWasKilledAfterItsEdit`.
