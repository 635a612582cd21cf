# A backup held one day's state with another's volume

**Found by** an independent test of the operator's tools (`backup-mixes-two-times`).

**How it showed.** `restore --app` ran during a backup, and both exited 0. The backup had Friday's state and Monday's files. By reading, an app that was deleted and restored meanwhile had no state in it, and an unfinished restore went unnamed.

**Cause.** A volume is copied after its app's state, and was assumed only to go forward.

**Fix.** The backup reads those apps' versions again at its end, and fails if a restore came between, as it does for a whole restore. It copies the second kind of app anew, and names the third.

**Cost.** Slots with volumes are read twice, and such a backup must be made again.

**Tests.** `VolumeBackupTest.aBackupNeverHasOneTimesStateWithTheFilesOfARestore`, `anAppThatIsDeletedAndBroughtBackDuringABackupIsInItWhole` and `aBackupNamesAnAppWhoseRestoreIsUnfinished`.
