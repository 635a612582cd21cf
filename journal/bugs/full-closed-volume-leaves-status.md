# A full volume that is closed can drop out of `status`

**Found by** the author of the list of full volumes, by reading. A test then showed the case of `apps set`.

**How it shows.** `status` stops naming a full volume whose app sleeps: after `apps set`, after a move to another slot, or if its box dies before the slot's next write. It names the volume again once that is opened.

**Cause.** The slot's binding stores only that a volume was nearly full, and not its size. So a change that may have raised the quota clears the mark. The mark does not move with its app, and it waits for a write that is made for another reason.

**Not tried.** To store the size and the count of files with the app's state, and judge them by the present quota.

**Test.** `FullVolumeTest.statusStillNamesItAfterAChangeThatLeavesItsQuota` is expected to fail.
