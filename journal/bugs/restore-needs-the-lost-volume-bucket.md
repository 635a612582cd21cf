# A restore needed the volume bucket that had been lost

**Found by** an independent test of the operator's tools (`restore-needs-the-lost-volume-bucket`, `restore-halts-a-fleet-for-a-former-volume-bucket`).

**How it showed.** A fleet lost its bucket and its `volume-bucket`. `restore --source-is-gone` into a new bucket at the same store waited out the leases and exited 1 at every repeat, with an error that blamed the new bucket. With no fault at all, a second restore of such a backup halted the new fleet, and then failed on the volume bucket that had been given up.

**Cause.** The new cluster took the backup's volume buckets over just when the old bucket could not be read. Nobody checked that they could be used.

**Fix.** Before it touches anything, a restore lists each volume bucket that it would use. If one of the backup's refuses, or gives no answer for 20 s, it takes none of those over, and puts the volumes into the cluster's own bucket. If the cluster that is there now has that volume bucket, the restore refuses, and names it.

**Cost.** One listing for each volume bucket.

**Test.** `VolumeBackupTest.aRestoreNeedsNoVolumeBucketThatWasLostWithTheFleets` and `aRestoreHaltsNoFleetWhoseOwnVolumeBucketIsAway`.
