# F141: an owner whose apps had committed nothing never checked its binding

**Found by** an independent test of the core.

**How it showed.** One binding was put back. Its owner noticed nothing in 30 s, and when it died the generation went from 4 to 2, with `status` exiting 0.

**Cause.** The fix for K15 saved reads by checking only slots with state. But the generation is worth keeping too: it is the fence of every app that has its data elsewhere. Checks also stopped while the bucket was slow,
which for a distant box is always.

**Fix.** Every held binding is checked, and a strained bucket gets an eighth of the checks instead of none.

**Test.** `RollbackTest.anOwnerThatHasCommittedNothingNoticesToo` fails without the fix.

**Cost.** A quiet fleet now always spends the twentieth of the spare rate: by that arithmetic, about 100 conditional reads a second at 600 boxes and 8,192 slots.
