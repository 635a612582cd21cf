# A job could not be rolled back to, once a later version had listened

**Found by** an independent test of [the fix for scheduled servers](scheduled-server-keeps-a-failed-versions-writes.md) (`rollback-to-a-job-leaves-a-server`).

**How it showed.** A server's command was deployed by mistake to a job with no `job-timeout`. `apps rollback` then failed with "exited with status 0", and the wrong version stayed.

**Cause.** An app that has listened stays a server until a version sets `job-timeout`, and a rollback takes no keys.

**Fix.** A version with a schedule that starts as an earlier one did may finish, as that one may have. The app is then recorded as a job again.

**Cost.** A rollback to a scheduled server's version succeeds if that now exits 0 without listening.

**Test.** `JobTest.aRollbackToAJobThatDoesSoSucceeds`. The simulator's `DefinitionsHold` rejected the same steps, which no campaign takes, and why was not traced.
