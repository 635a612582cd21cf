# F142: a box that remembered a lost commit halted nobody

**Found by** an independent test of the core.

**How it showed.** A power cut lost the store's last two seconds, and with them a confirmed count of 3. Another box started first. The former owner came back with its `--data`, said nothing, and the count was 2.

**Cause.** Two. A box compared a remembered binding only when it claimed that slot. And by then new writes had passed the sequence and generation that it remembered.

**Fix.** On joining, a box reads each binding that it last saw as its own, one at a time and at a commit's priority (`SlotReads.checkFormer`). A binding records the sequence of the write that claimed it.
A later generation that began at or before a write of an earlier one proves that the bucket went back.

**What is left**, under [K8](K8-unnoticed-restore.md). Old data is served until that box is back. If the slot has changed hands twice by then, or 0.4.0 has written it, the proof may be gone.

**Test.** `RollbackTest.itDoesSoThoughAnotherBoxHasClaimedTheSlotAndWrittenPastIt` fails without the fix.

**Cost.** One read for each slot that a box held when it crashed, and a number in each binding.
