# A snapshot kills an app on a slow link (fixed)

**Found by** an independent test that checked clients' records, on 0.7.0, as `snapshot-kills-an-app-on-a-slow-link`.

**How it showed.** An app had 14 MiB unsent on an uplink of 3 Mbit/s. `volumes snapshot` exited 0 after 23 s, and the app was then killed with no SIGTERM. It lost its lazy file and the 20 records in its memory.

**Cause.** The owner answered the order after 20 s, though it had taken no snapshot. The command found the head unchanged, took the volume to be open nowhere, and edited the head itself. That counts as an opening, so the app's next save was refused.

**Fix.** The owner answers only once the snapshot is taken, or the volume is open no more (`HeldVolume.edit`). A restore or an import keeps its limit of 20 s, because its run has ended and the volume is closed before the answer.

Answering as soon as the head has changed was considered, since the command would then ask again. But the agent hears of a save later than the command may read it, so it cannot know that.

**Cost.** A snapshot takes as long as its save: 31 s in the script. After 90 s and the app's stop timeout, the command exits 1, and the owner still takes the snapshot later.

**Tests.** `VolumeEditsTest.aSnapshotWaitsForItsOwnersSlowSaveAndEndsNoRun`, `VolumeTest.aSnapshotIsDoneOnlyOnceItIsTakenOrTheVolumeHasEnded`, and `edit.pml`.
The simulated fleet had no operators' edits, and `volume.pml` has no owner's answer. Campaigns of size `files` now take snapshots (`EditFault`), and `EditsHold` judges every later reply.
