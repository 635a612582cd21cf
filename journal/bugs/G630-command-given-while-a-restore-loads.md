# G630: a command that is given while a restore loads takes an earlier customer's name

**Found by** an independent test of the fix for [G590](G590-stalled-command-across-a-restore.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** `hosts remove` was given while a restore loaded 40,000 names, which took 38 s, and was stopped until that ended. The restore gave the name back to an earlier customer. The command exited 0 and removed it, in 2 runs of 2.

**Cause.** `Rebuild` takes the time from a listing before the load, and stamps the new catalog's release of names with it. A command from after that listing seems to have known of the restore.

**Fix.** `NewCatalog` reads the store's time itself, after the catalog's pages are written and just before its head. Reading it in `Rebuild`, after the slots, passed the test too, but left out the pages, which take seconds for millions of names.
A command with a [precondition](../conditions.md) does not depend on that time at all.

**Test.** `LateFirstReadTest.evenIfItWasGivenWhileARestoreLoaded`.
