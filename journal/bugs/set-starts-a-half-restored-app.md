# `apps set` starts an app whose restore was interrupted

**Found by** a review of the fixes to `restore --app`. It is open.

**How it shows.** The restore of a living app is interrupted after it has put the volume in place. The app stays stopped, as it should. An `apps set` then lets it run, with the backup's files and the state from before the restore.

**Cause.** A restore stops the app by marking it as one that awaits an operator, as a lost definition does. A new definition ends that wait, whatever began it.

**The fix that is left** is to store that a restore began the wait, and to refuse other changes until one ends it. It was not tried.

**Test.** `aSetDoesNotStartAnAppWhoseRestoreWasInterrupted` in the operator's `KnownGapsTest`, which is expected to fail.
