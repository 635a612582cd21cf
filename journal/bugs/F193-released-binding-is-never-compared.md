# F193: a box that stopped cleanly did not compare the bindings that it remembered

**Found by** reading the fix of [F142](F142-remembered-commit-halts-nobody.md), and shown in the simulator. It was not tried on real processes.

**How it showed.** A box confirmed a commit, released the slot and stopped. The binding went back, and another box claimed it. The first came back with its `--data`, and the older state was served on.

**Cause.** `SlotReads.checkFormer` looked only at bindings that the box had last seen as its own. After a clean stop there are none.

**Fix.** It looks at those that it last saw released too.

**Test.** `RollbackTest.itDoesSoThoughItHadReleasedTheSlot`.

**Cost.** At a box's start, one read for each slot that it had released, one at a time. Not timed.
