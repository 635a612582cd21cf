# A full volume that is closed can drop out of `status`

**Found by** the author of the list of full volumes, by reading. Tests then showed each case. Three are fixed, and one is open.

**How it showed.** `status` stopped naming a full volume whose app sleeps: after `apps set`, after a move to another slot, or if its box died before the slot's next write. It named the volume again once that was opened.

**Cause.** The slot's binding stored only that a volume was nearly full. So any change to the definition cleared the mark, since it might have raised the quota. The mark did not move with its app. It also waits for a write that is made for another reason.

**Fix.** The binding stores the least quota with which the volume would have room (`FullVolume`), and only a version with that much, or with no folders, clears the mark. A move takes it along. That costs a number for each such volume.

A volume that filled in the last seconds of a run was measured only after the write that records its last save. It is now measured before each such write, which therefore carries the news. That costs a stop one exchange with the keeper, beside its last save.

**What is left.** A lower quota can make a closed volume full. The binding has the size only of those that were full before.

**Tried.** To have the news cause a write. The simulator's rule that a quiet slot is never rewritten does not count it as a change, and a report did not seem worth loosening that rule.

**Tests.** In `FullVolumeTest`, `statusStillNamesItAfterAChangeThatLeavesItsQuota`, `orRaisesItByTooLittle`, `andAfterAMoveToAnotherSlot` and `andAfterItsBoxHasDiedBeforeTheSlotsNextWrite`. `andOnceItsQuotaIsLoweredAgain` is expected to fail.
