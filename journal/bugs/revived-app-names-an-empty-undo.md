# The restore of a deleted app named an empty snapshot as its undo

**Found by** an independent test of the fixes to restores. **Fixed.**

**How it showed.** `restore --app` said that a snapshot had the volume from before. That volume had been deleted with the app, so whoever restored the snapshot emptied the app.

**Cause.** Every replacement takes a snapshot, also of a volume that the command itself has just made.

**Fix.** The command names the snapshot only if the app had a volume. It costs nothing.

**Test.** `VolumeBackupTest.aDeletedAppComesBackWithItsIdButTakesNothingThatIsNowAnothers`.
