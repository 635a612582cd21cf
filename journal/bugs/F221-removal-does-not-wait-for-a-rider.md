# F221: `hosts remove` exited 0 while an unconfirmed box served the hostname

**Found by** an independent check of a record of requests against the promises.

**How it showed.** With `ride-out=on`, a box and its edge were cut off together. The command said "Removed 1 hostname", and that edge still served it 35 s later.

**Cause.** Commands wait for such a box where they fence its slot. A plain removal fences nothing, since edges drop the name by themselves. A cut-off edge does not.

**Fix.** If the roster that was read beside the catalog has an unconfirmed box, the removal is saved and then waits until none may serve the hostname's slot (`Riders`). After 90 s it fails, and says that the change is saved.
A repeat waits too, and so does the edge's `DELETE`.

| other option | why not |
|---|---|
| Fence the slot | It would restart the slot's other apps, which a removal must not disturb. |
| Read the roster again after every removal | An edge's concurrent removals would each read it, and not share one read. |

A box that is cut off but not yet sealed is not waited for. It is not yet unconfirmed, and looks like any box whose edge is slow to follow.

**Test.** `RideOutTest.norIsItsRemovalOrARepeatOfThatReportedAsDone`, seen to fail without the fix.

**Cost.** None while no box is unconfirmed. Otherwise one read of each slot concerned, and the wait.
