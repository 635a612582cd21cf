# K29: 62 slots moved as unwell in a soak (open, not reproduced)

**Found by.** The witnessed soak of 90 boxes, seed 960745940; see [the release check](../release-check.md).

**Cause.** Not traced. It may be [F57](F57-read-outage-moves-slots.md): the soak had an outage of 22 s, and a box calls itself unwell when a read has hung for 20 s while its beats land.
Since that fix, wardens record no new `unwell` for 10 s after any outage of their own reads.

**Tried.** The simulator ran 90 riding boxes under load through outages of 22 s: silent, refusing, and stalled. No box changed its state. That was after F57's fix, and the soak was not run again.

A restart was then placed at 48 moments before a 22 s outage, as a crash and as a drain, in the simulator of 0.4.0 and of 0.5.0. The guess was that a box which is still joining is taken for deaf. None was.

On real processes, 90 boxes with the soak's settings and seed went through six outages of 22 s, 4 restarts and 12 drains in eight minutes, once with each release. No log or binding says `unwell`.

[F138](F138-unreadable-roster-seals-live-boxes.md) is another way in which 0.4.0 moved slots as unwell. 62 slots are fewer than one box held.

**Test.** None, since it could not be shown.
