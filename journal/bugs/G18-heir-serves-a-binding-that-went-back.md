# G18 (N3): an heir serves a binding that went back

**Found by** a reading of the simulator's allowances, and shown by an independent test (`suspected/binding-that-went-back-is-served-after-a-death`).

**How it showed.** A count of 8 was confirmed. The binding was put back to 3, and its owner killed a second later. The heir served 3, and `status` exited 0.

**Cause.** Only the owner knew how far the binding had come.

**Fix.** A beat states the sequence of each binding that its box holds. Wardens put those of the dead into the roster, and an heir that reads less halts the fleet. [The design](../sequences-in-beats.md) has the options and the costs.

Operators' writes could make up the number, so it is now that of the last write by a box.

**A commit that is forgotten before the next beat is still missed.** [Confirming it only after that beat](../sequences-in-beats.md#waiting-for-the-beat) was built, broke other promises, and was undone. It may yet be mended.

**If the beat is forgotten too, there is no fix.** Take two histories. In one the owner dies just before a commit. In the other it makes any number of writes, confirms the commit and dies, and the store forgets those writes.
The bucket is the same in both. The heir must serve in the first, even with no edge, so it serves in the second. Only the dead box's `--data` differs. A box of 0.6.0 tells of nothing.

**Since 0.7.0 [edges remember](../edges-remember.md)** what their visitors saw, so that proof needs a commit that no surviving edge has carried.

**Tests.** `RollbackTest.anHeirFindsItOutIfTheOwnerFirst`, and `forget.pml`. The case in `KnownGapsTest` is expected to fail.
A first version of it compared the stored count a minute later, and missed the loss on 7 seeds. It now looks at the state with which the app wakes.
