# F137: rebalancing took back the slot that `apps move` was moving

**Found by** the audit's `moves_reach_their_box`, with `--slots 16 --prepare` (seed 722618).

**How it showed.** In a healthy fleet `apps move app-102 --to box-2` exited 1 with "slot 5 keeps being given to another box". The slot then went
to box-0, which nobody had asked for. The store's log shows the command naming box-2 three times, and the warden naming box-0 after each.

**Cause.** The move put its target over its share. Rebalancing takes idle slots first, and judges that by the beat of the slot's heir. A slot that has yet to
arrive is in no beat, so the one that the operator had just named always looked the idlest. With `--app-prepare` or long requests a handover lasts
for several of the rebalancer's steps.

**Fix.** A warden leaves a slot alone for two minutes, which is as long as the command waits, if one epoch both touched it and changed its heir. It levels with
the target's other slots. A warden that takes over meanwhile knows nothing of that, undoes the move once, and learns of it as the command names the heir again.

**Options.** Leaving every slot that has just moved would hold up levelling after each failover. A mark in the roster would be dropped by older wardens.

**Test.** `PlannedMoveTest.rebalancingDoesNotTakeBackASlotThatAnOperatorIsMoving`. Without the fix the command fails.

**Cost.** Not measured. A box whose only slots were all just moved there stays over its share for two minutes.
