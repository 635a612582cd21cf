# G601: a move answered 404 for a living app

**Found by** an independent test of ad304d0d. 0.6.0 has it too.

**How it showed.** `move-answers-404-for-a-living-app`: the box that the call chose had just died.

**Cause.** `SlotMove` gave one error for a box that is unknown at the start and for one that leaves during the move.

**Fix.** The second gets 503, which says to repeat the call. It costs nothing.

**Test.** `AppCommandsTest.theDeathOfTheBoxThatAMoveChoseIsAPassingFault`.
