# A restore needed the volume bucket that had been lost

**Found by** an independent test of the operator's tools (`restore-needs-the-lost-volume-bucket`).

**How it showed.** A fleet lost its bucket and its `volume-bucket`. `restore --source-is-gone` into a new bucket at the same store waited out the leases and exited 1 at every repeat, with an error that blamed the new bucket.

**Cause.** The new cluster took the backup's volume buckets over just when the old bucket could not be read. Nobody checked that they could be used.

**Fix.** Before it touches anything, a restore lists each volume bucket that it would take over. If one refuses, or gives no answer for 20 s, a restore into another bucket takes none over, and puts the volumes into its own. A restore in place refuses, and names that bucket.

**Cost.** One listing for each volume bucket.

**Test.** `VolumeBackupTest.aRestoreNeedsNoVolumeBucketThatWasLostWithTheFleets`.
