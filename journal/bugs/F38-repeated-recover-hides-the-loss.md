# F38: an interrupted and repeated `recover` never said what was lost

**Found by** an independent test of recovery.

**Cause.** Losses were kept in memory and printed last. The first run's repairs removed the evidence, so the second found a sound bucket.

**Fix.** `LossReport` stores each loss in `rosters/losses` before its repair. The command empties that only after it has printed. (At first it deleted it. An independent test found that the shipped policy forbids that, so that old losses were repeated for ever.) Deriving the losses from the replaced
bindings was the other option; it cannot tell a loss that was reported from one that was not, and does nothing for the catalog.

**Test.** `RecoveryTest.lossesThatAnInterruptedRecoveryRepairedAreReportedOnceByTheNext` fails on 0.4.0. The first case and its control pass.

**Cost.** If that last write fails, the next recovery repeats the losses, as those of an earlier one.
