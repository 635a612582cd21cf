# G591: a backup copied a binding that had gone back

**Found by** reading the code, and then shown on real processes.

**How it showed.** A count of 8 was confirmed, the box was killed, and the binding was put back to 3. `backup` exited 0.

**Cause.** Only heirs compared a binding with [the sequences in beats](../sequences-in-beats.md).

**Fix.** A backup first reads the members' beats, and then the roster. If a binding that it reads afterwards is behind them, it writes no manifest, and says to `recover`, as it does once a box has halted the fleet for the same proof.

**Cost.** One read for each box, and one of the roster. A beat whose reads keep failing now fails a backup. A write that no beat has told of is still missed, as in [G18](G18-heir-serves-a-binding-that-went-back.md).

**Test.** `BackupTest.aBindingThatHasGoneBackIsNotCopiedUntilARecoveryAcceptsIt`.
