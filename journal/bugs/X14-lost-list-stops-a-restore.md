# X14: a lost list of objects stopped every restore, and a lost snapshot all collection

**Found by** the author of [the volume's protocol](../volume-protocol.md), by reading. The lost checkpoint was found while fixing it.

**How it showed.** The bucket lost the base of a volume's manifest. `volumes restore` then failed as damaged, though the snapshot was whole. So did a restore or an import if it lost the snapshot to which a failed deploy was to return.
And while the head listed a lost snapshot, nothing of the volume was collected.

**Cause.** An edit first keeps the version that it replaces, and gave up if it could not read that. A collector gave up at any snapshot that it could not read.

**Fix.** A base only lists objects, so a restore lists the bucket in its place. That finds garbage too, which the next opening drops. The `undo` snapshot thus has every file, and restoring it loses nothing at all.
In place of a lost checkpoint, the `undo` snapshot keeps the head's own version. A collector spares whatever is older than a lost snapshot, and collects the rest.

**Not built.** Passing over the lost snapshot altogether: a restore may have read it just before it was lost. Nor does an opening make that listing by itself, since the manual promises that an operator hears of damage.

**Cost.** One listing, in such a restore. Garbage that is older than a lost snapshot stays until that is dropped.

**Tests.** In `SnapshotsAndCollectionTest`, `soCanOneThatHasLostItsListOfObjects…` and `aLostSnapshotKeepsOnlyWhatIsOlderFromBeingCollected`. Then `CheckpointTest.aLostCheckpointStopsNoRestore`.
