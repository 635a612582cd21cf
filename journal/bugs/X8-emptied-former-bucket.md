# X8: a restore into an emptied former bucket made a second fleet (fixed)

**Found by** an independent test of [restores into another bucket](../restoring-elsewhere.md).

**How it showed.** A fleet is backed up, and moves. The old bucket is emptied. `restore` of that backup into the old address succeeded, while the fleet ran on in the new bucket.

**Cause.** The command saw a backup from this address, and an empty bucket. It sees just the same when a store has lost its disk, and it took that for granted.

**Fix.** The address proves nothing any more. The bucket must have the backup's cluster, a recovery's roster, a beat, or what a running box writes when it finds its bucket damaged. Otherwise the restore needs `--source-is-gone`.
It looks after it has waited for the boxes, and an empty bucket is still empty when it refuses.

**Not built.** To demand the flag for every empty bucket. That would also stop the restore of a lost disk under running boxes, which show where the fleet is.

**Cost.** A restore after the loss of both the disk and every box needs that flag now, and says so.

**Tests.** `WhatAMoveLeavesAloneTest.aRestoreIntoTheEmptiedFormerBucketIsRefused`, and in `RestoreBesideItsFleetTest`, `aLostDiskNeedsNoWordWhileItsBoxesRun` and `butDoesOnceTheyAreOff`.
