# F178: slots moved when most reads of the roster failed

**Found by** an independent test of the fixes for [F57](F57-read-outage-moves-slots.md) and [F138](F138-unreadable-roster-seals-live-boxes.md).

**How it showed.** 93% of everybody's gets of `roster` failed for 40 s, while listings worked. Up to 6 of 12 hostnames moved as unwell. In the simulator live boxes were sealed too, if an outage had come first.

**Cause.** An unlucky box goes 20 s without a read. It then says that it is unwell, and if its lease has lapsed it stops beating. A warden excused that only after six failed reads in a row, a count that each listing cleared,
or a read that hung for 10 s, which a lucky one never had.

**Fix.** A node counts its tries to read the roster apart from other reads (`BucketHealth`). For 10 s after ten of the last sixteen have failed, a warden records no box as unwell, and gives a silent box whose last beat says so 34 s.
A store that throttles writes too is left out, as before. It only delays a seal.

| simulated, 60 s, 40 seeds each | runs in which slots moved: before | after | with a seal: before | after |
|---|---|---|---|---|
| 4 boxes, 93% fail, after an outage of 10 s | 22 | 0 | 1 | 0 |
| 4 boxes, 93% fail | 24 | 0 | 0 | 0 |
| 30 boxes, 80% fail | 17 | 0 | 0 | 0 |
| 30 boxes, 85% throttled, after an outage | 40 | 0 | 0 | 0 |
| 30 boxes, 93% fail, after an outage | 39 | 3 | 31 | 3 |

**Weighed.** Counting this as an outage would stop all seals while it lasts, which is the mistake of [F165](F159-twelve-verdicts-keep-dead-boxes.md).

**What is left.** A lapsed box that reads nothing for 54 s is still sealed, as in the last row. It has been dark for that long, and looks like a dead one, so this is what is left of [F55](F55-throttled-writes-seal-live-boxes.md) too.

An edge whose own reads all fail for 15 s, while some box's succeed, takes the trouble for its own, and turns unready until its next read (open). That came in 36 of 40 runs with 30 boxes at 93%, and in one spell of three on real processes.
It serves meanwhile. To know better it would need each box's share of failed reads, a new field in the word, which was not tried. Having such boxes withhold the age of their last read would also stop an edge that really is cut off from
refusing on a stale catalog. `anEdgeStaysReadyWhileNearlyAllOfEveryonesReadsOfTheRosterFail` in `KnownGapsTest` is expected to fail.

**Tests.** `norWhileAFewOfTheRostersDoAndEveryListing` and `anUnwellBoxThatDiesWhileMostReadsOfTheRosterFailIsSealedInTime` in `OneSidedOutageTest`.

**Cost.** While most reads of the roster fail, a box that fails its health check keeps its slots, and the death of an unwell box is known after 34 s and not 7.

**The edge, since fixed.** A box's word now says whether most of its last sixteen tries to read the roster failed. Such a box's lucky read does not make an edge unready.
It still counts towards refusing on a stale catalog. The test has moved to `OneSidedOutageTest`, and the wardens' part is now [one rule](../one-seal-rule.md).
