# G630: a command that is given while a restore loads takes an earlier customer's name (open)

**Found by** an independent test of the fix for [G590](G590-stalled-command-across-a-restore.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** `hosts remove` was given while a restore loaded 40,000 names, which took 38 s, and was stopped until that ended. The restore gave the name back to an earlier customer. The command exited 0 and removed it, in 2 runs of 2.

**Cause.** `Rebuild` takes the time from a listing before the load, and stamps the new catalog's release of names with it. A command from after that listing seems to have known of the restore.

**Why it is open.** No fix was tried.

**Test.** `LateFirstReadTest.evenIfItWasGivenWhileARestoreLoaded` is expected to fail.
