# A restored app ran the newer version

**Found by** an independent test of the operator's tools (`restored-app-runs-the-newer-version`).

**How it showed.** After `restore --app`, the box ran the definition and secret from after the backup, on the restored files. `apps show` printed the backup's.

**Cause.** The restored definition kept its old, lower number, and a box runs the highest that it has been told of.

**Fix.** It gets a number above all others (`Versions.restoredTo`). A whole restore fences the boxes, which forget what they were told. `--lost-only` cannot know the lost number. It applies only if the owner has no copy of the page, and was not tested with a box that still remembers a later version.

**Tests.** `VolumeBackupTest.oneAppGoesBackAndItsNeighbourIsLeftAlone`.
