# In format 4, a set started a half-restored app that had no definition

**Found by** reading the code, and then shown by a test.

**How it showed.** `restore --app` of an app that `hosts add` alone had made was interrupted after it had replaced the volume. `apps set` was then accepted, and let the app run with the backup's files and its later state.
In any format, a restore that was interrupted still earlier left the catalog saying that the app had a record, when it had none. Recovery takes that for a loss, and a backup for a deletion.

**Cause.** Format 4 has no status for a restore, so one was inferred from an app that waits although it has a definition. And the restore marked the catalog's row before it wrote the record.

**Fix.** The restore's [name in the app's log](repeated-restore-names-the-wrong-undo.md) says that it is under way. The row is marked after the record is written, as a set and a suspension do it. It costs nothing.

**The other uses of `AppRow.defined()`** were read, and none takes it for "has no volume". `Backup` and `StoredVolumes` now share their choice of an app's latest volume.

**Test.** `UndefinedAppsRestoreTest`.
