# A backup of format 3 detached a volume

**Found by** an independent test of the operator's tools (`old-backup-detaches-a-volume`).

**How it showed.** After its restore, an app that had got a volume since started empty. The old volume could not be listed.

**Cause.** The restore skipped volumes for such a backup.

**Fix.** It looks for volumes whatever the format. An app that had no definition in the backup still loses its record, but the restore counts that volume, and it is an orphan.

**Tests.** `WhoseVolumeTest.aBackupFromBeforeThereWereVolumesDetachesNone`.
