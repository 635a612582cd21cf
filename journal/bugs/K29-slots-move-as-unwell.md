# K29: 62 slots moved as unwell in a soak (open, not reproduced)

**Found by.** The witnessed soak of 90 boxes, seed 960745940; see [the release check](../release-check.md).

**Cause.** Not traced. It may be [F57](F57-read-outage-moves-slots.md): the soak had an outage of 22 s, and a box calls itself unwell when a read has hung for 20 s while its beats land.
Since that fix, wardens record no new `unwell` for 10 s after any outage of their own reads.

**Tried.** The simulator ran 90 riding boxes under load through outages of 22 s: silent, refusing, and stalled. No box changed its state. That was after F57's fix, and the soak was not run again.

**Test.** None, since it could not be shown.
