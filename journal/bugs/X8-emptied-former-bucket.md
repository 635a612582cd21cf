# X8: a restore into an emptied former bucket makes a second fleet

**Found by** an independent test of [restores into another bucket](../restoring-elsewhere.md). It is open.

**How it shows.** A fleet is backed up, and moves. The old bucket is emptied. `restore` of that backup into the old address succeeds, while the fleet runs on in the new bucket.

**Cause.** The command sees a backup from this address, and an empty bucket. It sees just the same when a store has lost its disk, so it must accept both or refuse both.

**The fix that is left** is to demand `--source-is-gone` for every empty bucket. That would make each written plan for a lost disk fail at its first step, so it was not made in a release of fixes.
`cluster move` now ends by asking for a new backup. That names the new bucket, so its restore into the old one is refused.

**Test.** `WhatAMoveLeavesAloneTest.aRestoreIntoTheEmptiedFormerBucketIsRefused`, which is expected to fail.
