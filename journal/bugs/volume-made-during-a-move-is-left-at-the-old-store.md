# A volume that was made during a move stayed at the old store

**Found by** an independent test of the operator's tools (`volume-made-during-a-move-is-left-at-the-old-store`).

**How it showed.** A move to another store was interrupted, `volume-bucket` was set, and the repeated move exited 0. The new volume stayed behind.

**Cause.** Only the command checked for volume buckets, and only before the move began.

**Fix.** The mover checks the roster in which it has named its proposal. The setting is written only over a roster whose last proposal is void, and is refused once a move has begun.

**Tests.** `DeletionTest.aVolumeBucketIsSetOnlyOnceAMoverThatHasLookedForThemCannotBegin`.
