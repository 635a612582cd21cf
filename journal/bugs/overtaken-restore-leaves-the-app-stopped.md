# A restore that an import overtook left the app stopped

**Found by** an independent test of the operator's tools (`overtaken-restore-leaves-the-app-stopped`).

**How it showed.** It exited 1 after it had stopped the app, and did not say so.

**Cause.** An import voids an upload that is under way.

**Fix.** The restore uploads again, three times at most. If it still fails, it says that the app stays stopped until it is repeated.

**Tests.** `VolumeBackupTest.aRestoreThatAnImportOvertakesUploadsAgain`.
