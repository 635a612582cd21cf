# K65: an import after a restore makes empty apps

**Found by** an independent check of the release.

**How it showed.** An app was made after a backup, and committed. The backup was restored, and a later export imported. The app was back under its old id, and answered 200 from empty state, with no definition.

**Cause.** The restored catalog had never heard of the id, so the import made a new app.

**Fix.** The catalog's head says that it comes from a backup. An import then refuses an unknown id, as it does a deleted one, unless it has `--adopt`.
Doing that after every `recover` was rejected: once the catalog is lost, each app that never committed is unknown too, and the import that mends that would fail.

That left a catalog which `recover` took from an old disk: an import of a later export made its newer apps empty.

**Fix, in 0.7.0.** Nothing tells an old disk from a current one, so `recover` marks every catalog that it could read whole. No import needs to mend such a catalog. One that has lost rows is marked only if state is lost too, as before.

**What is left** is an old disk that has also lost its catalog and that catalog's spare copy. Take two histories with the same export. In one, an app was made after the disk's time, and committed. In the other the disk is current, and the app never committed.
Only the catalog named it there, so the bucket is the same in both. The import must mend the second, and so accepts the first. A flag that every such import had to carry would be given in both.
`TornCopyTest.anAppThatIsNewerThanAnOldDiskWithNoCatalogDoesNotComeBackEmpty` is expected to fail.

**Test.** `BackupTest.anAppThatIsNewerThanTheBackupComesBackEmptyOnlyOnTheOperatorsWord`, and `TornCopyTest.anAppThatIsNewerThanAnOldDiskComesBackEmptyOnlyOnTheOperatorsWord`.
