# A box with `--always-on` repeated a finished job

**Found by** an independent test of the clients (`always-on-box-repeats-a-finished-job`).

**How it showed.** A daily job that exits 0 ran 8 times in 75 s, and `status` called it failing.

**Cause.** Whether an app may be a job was asked of its habits, which include the box's default. So exit 0 was a crash.

**Fix.** Only its definition says so. The box's default keeps an app with a schedule on once it has listened.

**Cost.** On such a box, a server with a schedule is no longer started unasked before its first run.

**Test.** `JobTest.aBoxThatKeepsAppsOnRunsAJobOnlyAtItsTimes`.
