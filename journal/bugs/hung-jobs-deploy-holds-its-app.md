# A job's deploy holds its app until the job ends (open)

**Found by** an independent test of scheduled jobs.

**How it shows.** During the deploy of a job of 200 s, `apps set` of that app failed after 90 s, and an upgrade in place of its box gave up. A version that hangs does that for its whole `job-timeout`.

**Cause.** A deploy's verdict is the end of its run, and other changes wait for the verdict. A run that is stopped gives none, so after a restart the new version is tried again.

**Not tried.** Letting a restart fail the deploy.

**Test.** `JobTest.aRestartEndsSuchADeploy`, expected to fail.
