# K45: an app that is added just as its slot gets another's pools is restarted twice

Found by the simulator: seed 2012041 at 1172ed0a, once in 12,100 seeds. No request fails, and no constraint is broken.

An app that is alone keeps its slot when it is given `pools`, and the roster gives the slot that class. A writer of the catalog that had read the roster just before can deal a new app into the same slot.
That app moves with the slot, and is then moved out of it. That breaks rule 17.

**Fix.** An app keeps its slot only if that can move no other: the constraint stays the same, or the slot is set apart, so that nothing is dealt into it. Otherwise it is transferred, and the slot that it leaves is dealt again.
Closing the slot to dealing first would have saved the transfer, for two more writes and a new state.

**What the fix broke.** A box waits 5 s before it moves an app that lies in a slot of the wrong class. It only asked whether it still held the slot, and an app can now leave while the slot stays. So after a failed deploy
to another pool it moved the app once more. It now asks whether that stay of the app goes on (`ChangeOfPoolTest`).
