# F27: a stopping box notices a rollback, and halts nobody

**Found by** an independent test of recovery.

**How it showed.** A box's release met an older binding while its calls for the roster were throttled. It logged the damage, sealed itself and exited 0. Its heir served old data.

**Cause.** The halt was written in the background, and nothing waited for it.

**Fix.** A box that distrusts the bucket neither seals nor exits until it has seen the roster halted, or seen that there is none (`HaltWriter`). It then exits 1.
It has stopped beating by then, so a throttle that outlasts its lease would still let an heir in. It therefore tells its edges first, which refuse everything and
[pass the proof on](F28-edge-cannot-halt.md). The proof is also [kept in `--data`](K8-unnoticed-restore.md), for a box that is killed.

**The first fix was not enough.** The case passed, and its control then failed in 4 of 11 runs on a busy machine, with no damage logged. The proof is acted on in
a task of its own, inside the incarnation. The drain's timer could already be due, found nothing held, and ended the incarnation, which dropped the task.
A box that has found a rollback no longer counts as empty. No random seed had found that order; a pause at the release does.

Reading the code showed a second way to lose the proof: a roster whose snapshot was being fetched was adopted afterwards, and that cleared the damage. That is mended, with no test of its own.

**Tests.** `RollbackTest.aStoppingOwnerStaysUntilItsHaltIsStoredAndEdgesRefuseMeanwhile` and `aDrainDoesNotEndBetweenTheProofAndTheHalt`; the simulator's `RollbackHalts`.

**Cost.** Such a box can take its whole allowance, over two minutes, to stop. There is one new link message, which 0.4.0 skips.
