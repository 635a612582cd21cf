# F244: an addition that stalled through a restore opened slots that had no object

**Found by** the simulator's campaign, seed 1072401902 at the commit that added the fault `DELETE_OUTLIVES_ITS_BEAT`, which had no part in it.

**How it showed.** `hosts add` creates the objects of new slots, and stalls. The bucket is restored to before that, and recovered. The command wakes, opens the slots and succeeds. Its hostnames are dark until another `recover`.

**Cause.** When its write of the roster was refused, it made the same change to the recovered roster.

**Fix.** Slots are opened only under the floor at which their objects were created. After a recovery the command creates them again, with the usual checks of what it finds there (`Slots.open`).
A command that stalls later, at the catalog's head, has that write refused, and does not carry on with the old slots.

**Test.** `SleptThroughRecoveryTest.anAdditionOpensNoSlotWhoseObjectTheRestoreTook`.

**Cost.** None.
