# F19: SIGTERM hit what an app started in order to save

**Found by** an independent test of apps and the state API.

**How it showed.** An app ran `curl` on SIGTERM to commit its count. The `curl` got SIGTERM too, and 12 of 12 saves were lost.

**Cause.** A sweep lists `/proc` until it finds nothing new, and sent its signal to each new process. That is right for SIGSTOP and SIGKILL.

**Fix.** SIGTERM goes only to the first listing, which is made before any is sent. Cgroups already did that, and so does the example driver.

A test that failed once under load then showed a second way to lose a save. Children were signalled first, so a shell that waited for its child exited before its own SIGTERM came, and never ran its trap. Parents are asked first.

**Tests.** `GuardedCommandTest.whatAnAppStartsOnSigtermGetsNoSigterm` and `parentGetsSigtermBeforeTheChildThatItWaitsFor`. The case loses 0 of 12.

**Cost.** A process that is forked in the instant between the listing and the signal gets only the later SIGKILL.
