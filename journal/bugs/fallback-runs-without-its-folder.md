# A fallback ran without its own folder

**Found by** an independent test of volumes (`fallback-runs-without-its-folder`).

**How it showed.** A version that was set with `volume=/srv/data` failed. The version before it ran without `/data`: it started empty, and lost what it confirmed.

**Cause.** A fallback took the volume's keys from the version that it stood in for, since that one might have served on a box that died before it could say so. A rollback took them from the current version too.

**Fix.** A fallback and a rollback have every folder with which their version has served. From format 5, the folders that a set version brings are provisional, so its fallback lacks them, and a later image does not inherit them. That is safe because such a version now gets no visitor until the bucket knows that it has served. Before format 5 a fallback has the folders of both.

**Also considered.** Always giving a fallback only its own folders. Under 0.7.0 it may have served with the others, so the definition must say which kind it is.

**Cost.** The first reply of a set version with a new folder waits for one write of the binding. A rollback can undo `volume=off`.

**Test.** `VolumeKeysTest.aFallbackHasItsOwnFoldersAndNoProvisionalOne`, `aRollbackHasEveryFolderThatItsVersionServedWith`, and `ProvisionalRunTest.aVersionThatWasSetWithANewFolderAnswersOnlyOnceItIsKnownToHaveServed`.
