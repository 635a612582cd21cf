# A scheduled server's new version was taken for a job

**Found by** an independent test of deploys and jobs (`scheduled-server-keeps-a-failed-versions-writes` and `probe-exit0`).

**How it showed.** A server with a `schedule` was set a version that spoilt a file and exited 1. If its schedule woke it first, the write stayed, nothing fell back, and `apps exec` was refused.
A version that exited 0 at once was deployed, and every request then got 503.

**Cause.** Only the version that had last listened counted as a server's. Any newer one was guessed to be a job, though the stored result said that the app had been a server. Only the time limit used that fact.

**Fix.** One rule, in `Job.mayBe`, answers every such question: an app that has listened stays a server until a version sets `job-timeout`. The manual already asked for that key.
Three other guesses ended with it:

- A server that got its schedule and a broken build in one change had no stored result. A version that served with no schedule must have listened, so that counts too.
- A job that became a server with no schedule kept its old result. That is now replaced once it listens.
- A server that a deploy made a job still counted as a server until its first time, so a box with `--always-on` started it again and again. The deploy's success is now stored.

**Also considered.** Holding every version of a server to listening. One that 0.7.0 deployed as a job, and that has had no time yet, would then be run again for ever. So a version that has served may still end with status 0.

**Cost.** A server no longer becomes a job without `job-timeout`: such a deploy fails. A server that has that key is still taken for a job in each new version, until that listens.

**Test.** `ProvisionalRunTest.norIfItsTimeWokeAServer`, and in `JobTest`: `aServersDeployThatExitsWithStatus0Fails`, `aVersionThatWasSetAndDoesSoFallsBack` and `aDeployWithAJobTimeoutMakesAJobOfAServerThatItsBoxKeptOn`.
