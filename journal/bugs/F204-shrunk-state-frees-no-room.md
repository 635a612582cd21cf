# F204: a state that shrinks frees no room in its slot (fixed)

**Found by** a review of `SlotSpace`.

**How it showed.** In a full slot, some apps commit smaller states. Others still get 507, although the slot stores less than its 15 MiB, until it next changes hands.

**Cause.** Each app counted with the largest state that it had had in the holding, since any of its commits that are under way may be the one that is stored.

**Fix.** Once an app's write is acknowledged and it has no later commit waiting, it counts with the state that was saved. No earlier write can land after that one.

**Test.** `FullSlotTest.aStateThatShrinksMakesRoomAtOnce`.

**Cost.** Two map operations for each saved commit; not measured.
