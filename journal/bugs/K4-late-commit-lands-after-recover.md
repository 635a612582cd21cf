# K4: a commit landed after `recover`, and a later app started with it

**Found by** the simulator, as a machine that sleeps through a restore (../sleeping-through-recovery.md). An independent test of recovery then showed that a box
which is merely cut off is enough.

**Cause.** A commit is conditional on the binding's ETag. A restore brings that very ETag back, and `recover` left sound bindings alone. Sealing the box does not
recall a request that is in the network.

**Fix.** `recover` rewrites every binding that has an owner, with an empty order, before it looks at its state. A late commit either lands first, and its app gets a
tombstone, or finds its condition false for ever. Bindings with no owner are skipped, since no commit can name them. The assumption is gone from the promises.

**Test.** `RecoveryTest.aCommitThatWasOnItsWayCannotLandAfterTheRecovery` fails on 0.4.0. The first case and its control pass.

**Cost.** One more write for each owned slot in `recover`, within the request budget: at most 16,384 writes by default. Not timed.
