# A stale tag matched again after a restore

**Found by** an independent test of the operator's tools (`stale-tag-matches-after-a-restore`).

**How it showed.** Version numbers were used again after a whole restore, so `--if-match` overwrote a definition that its caller had never read.

**Cause.** The tag is the app's id and its count of changes, and the count went back.

**Fix.** Every kind of restore lifts the count to the store's clock (`FreshTags`). After `recover`, or a whole restore of an app with no definition, [its next change does](tag-repeats-after-recover.md).

**Not built.** The roster's floor in the tag. It does not change at `restore --app`, and two releases would disagree on every tag.

**Tests.** `VolumeBackupTest.noTagFromBeforeARestoreMatchesAgain`.
