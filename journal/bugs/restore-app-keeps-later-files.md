# `restore --app` kept files from after the backup

**Found by** an independent test of the operator's tools (`restore-app-keeps-later-files`).

**How it showed.** The backup was from before the app's first run. The state went back, and the files stayed.

**Cause.** It did nothing if the backup had no copy of the volume.

**Fix.** If the backup's definition has folders, the volume is emptied, after a snapshot.

**Tests.** `VolumeBackupTest.anAppThatHadYetToRunGoesBackToNoFiles`.
