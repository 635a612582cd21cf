# `apps set` started an app whose restore was interrupted (fixed)

**Found by** a review of the fixes to `restore --app`.

**How it showed.** The restore of a living app is interrupted after it has put the volume in place. The app stays stopped, as it should. An `apps set` then let it run, with the backup's files and the state from before the restore.
`status` even advised that command.

**Cause.** A restore stopped the app by marking it as one that awaits an operator, as a lost definition does. A new definition ends that wait, whatever began it.

**Fix.** The restore's mark is a status of its own, `RESTORING`. Every change to the definition is refused while it stands, and `status` says to restore the app again or delete it. The mark outlasts a move and a recovery.
Before format 5 it cannot be stored. An app that waits although it has a definition is then refused too, since only a restore makes such an app wait. That leaves an app with no definition unprotected until `cluster upgrade`.

**Cost.** An operator who no longer has a backup cannot let such an app run. Its volume can still be exported.

**Test.** `UnfinishedChangesTest.aSetDoesNotStartAnAppWhoseRestoreWasInterrupted`.
