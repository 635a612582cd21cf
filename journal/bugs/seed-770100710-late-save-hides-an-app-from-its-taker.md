# An app whose save is late moves to a box that lacks its image (fixed)

**Found by** seed 770100710 of the `files` campaign, at 77712905. It fails `TakersAreReady`.

**How it showed.** A rebalancing began while the bucket was flapping. The app was stopped as soon as the bucket was back, though its taker had not fetched the image.

**Cause.** A move waits for the apps that are awake and in no trouble. A volume that is not saved for some seconds counts as trouble, so the move found nothing to wait for.

**Fix.** An app whose volume is stuck stays in that list (`SlotApps.awake`). So its standing heir keeps its image through an outage too. Such a move now waits for the fetch, as any other does.

**Test.** `LastSaveTest.aRunningAppWhoseSaveIsLateIsStillOneThatItsTakerMustPrepare`.
