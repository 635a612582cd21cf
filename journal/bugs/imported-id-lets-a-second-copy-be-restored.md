# An imported id let a second copy be restored

**Found by** an independent test of the operator's tools (`imported-id-lets-a-second-copy-be-restored`).

**How it showed.** A new cluster imported another's hostnames. `restore --app` of that one's backup then needed no `--source-is-gone`, and two copies ran.

**Cause.** A known app id was taken as proof of descent.

**Fix.** A whole restore stores the backup's cluster in the settings (`restoredFrom`), and only that counts.

**Cost.** A cluster that was restored before format 5 needs `--source-is-gone` for its source's backups.

**Tests.** `WhoseVolumeTest.onlyARestoreMakesAnotherClustersBackupOnesOwn`.
