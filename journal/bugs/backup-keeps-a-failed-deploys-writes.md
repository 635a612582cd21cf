# A backup kept a failed deploy's writes

**Found by** an independent test of provisional writes (`backup-keeps-a-failed-deploys-writes`).

**How it showed.** A backup, an export and a manual snapshot were made while a new version migrated its files. It failed, and the live app got its files back. The restored app ran the old version on the half-migrated ones.

**Cause.** Only an opening heeded the head's checkpoint.

**Fix.** While a head names a checkpoint, a copy reads that snapshot, and every new snapshot holds what that one holds. Nothing later has been confirmed, so nothing is missed. Only the `undo` snapshot that takes the writes back has them.

**Cost.** One more read for a copy or an operator's edit during a trial. The keeper holds the latest `deploy` snapshot's list of objects in memory until the run's writes stay, or the volume is closed.

**Test.** `ProvisionalWritesTest.anExportAndABackupLeaveThemOut` and `CheckpointTest.noOtherSnapshotHasWhatMayBeTakenBack`.
