# A failed deploy did not say that an earlier try's writes stay

**Found by** an independent test of provisional writes (`failed-deploy-does-not-say-that-writes-stay`).

**How it showed.** A new version migrated its files and made a commit, and its box died. The command tried again, and that try failed at once. It printed only that the old version stays, which ran on the half-migrated files.

**Cause.** Only the dead box had known that the writes stay, and the command told only of its last try.

**Fix.** If a death or a move cut off one of its tries, the command reads the volume's head. A `deploy` snapshot of that try that is not the checkpoint, and has no `undo` snapshot, means that nothing was taken back. The command names it. After a keeper's death the box starts the same version again, and now remembers the snapshot of the first run whose writes stayed.

**Also considered.** Storing that in the app's record before each trial's first output. Every deploy would wait for another write.

**Cost.** One read, for such a failure only. The command also names the snapshot of a try that wrote nothing. `apps show` tells only of the last try.

**Test.** `ProvisionalWritesTest.aFailedDeploySaysThatThoseOfAnEarlierTryStay` and `butNotIfTheyWereTakenBack`, and `ProvisionalRunTest.soDoesThatOfTheRunThatFollowsItsKeepersDeath`.
