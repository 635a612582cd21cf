# F196: a collection that was repeated after `recover` forgot nothing

**Found by** an independent test of the operator's tools.

**How it showed.** It handed 100 of 100 slots over, forgot 0 of 100 names, and exited 0.

**Cause.** It took up the interrupted one's plan, whose generation lay far below the recovery's floor. No slot was within it.

**Fix.** A plan that is not above the roster's floor counts as none. Dropping the row in `recover` would have missed a recovery by 0.4.0.

**Test.** `TombstoneCollectorTest.oneThatARecoveryInterruptedIsPlannedAnew`.

**Cost.** None.
