# F236: `status` exited 0 while a hostname was below its floor

**Found by** reading, as what [F219](F219-lost-order-leaves-a-moved-name-dark.md) left, and shown in the simulator.

**How it showed.** The bucket loses a slot's object as a hostname moves there, and the owner dies just after it has written its copy back. The slot has a live owner, whose generation is too low for that hostname,
so edges refuse it. `status` called it served.

**Cause.** `status` and `hosts list` judged a quiet fleet by its beats, which say nothing of generations.

**Fix.** They read the binding of each slot that has a live row whose floor is above the last collection's and the last recovery's (`UnmetFloors`). If the slot is not above that floor, and has no order to rise,
the hostname is dark, and the reason names `recover`. A slot that has its order is left alone, so a move that is under way raises no alarm.

**Test.** `LostBindingTest.statusNamesSuchAHostnameIfTheOwnerDiesAsItWritesBack`, which also sees that `recover` ends it.

**Cost.** `status`, `boxes` and `hosts list` make one more read for each slot that a hostname has moved or come back to since the last collection. They make none in a fleet without such hostnames.
