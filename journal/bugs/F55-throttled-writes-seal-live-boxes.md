# F55: throttled writes got live boxes sealed

**Found by.** Independent tests of witnesses and of stores: a front that answers every put with `SlowDown`, and MinIO without a write quorum.

**How it showed.** Reads worked throughout. As writes returned, the wardens' waiting seals raced the boxes' beats, and up to four live boxes in five lost.

**Cause.** A throttle counted as an answer, so the bucket was never away. The wardens' listings all succeeded, so `WorkingTime` ran at nearly full pace.
Silence was measured in time in which reads worked, and a beat is a write.

**Fix.** `RefusedWrites` follows a node's own beats, seals and marks. After four failures over at least a second, of any kind, it holds `WorkingTime` still
until three in a row have had a verdict. A warden in that state beats at once, to find out. The rule stands aside when reads fail too, where the pace already
measures the trouble. Writes of bindings are left out: S3 throttles by prefix, and a storm of commits must not keep the dead in the roster.
It only ever delays a seal, so the models, in which no step is forced, are unchanged.

**Tried.**

| option | result |
|---|---|
| A run of throttled writes, with no listed beat advancing, counts as away; and six failed beats in a row do, for 2 s past the next that lands | Mends a total refusal. At 90% it sealed 2 of 6 boxes, and 13 times among 60: a box whose beat was lucky took over, and judged the others by its luck. |
| Six throttled reads in a row count as away everywhere | `Budget` then slows claims after each false alarm, and `ColdStartTest` missed the 60 s. Only wardens heed such a run. |

**Test.** `nobodyIsSealed` and `aBoxThatDiedMeanwhileLeavesSoonAfterWritesReturn` in `OneSidedOutageTest`. The campaigns have the faults `WRITES_REFUSED` and `READS_REFUSED`.

**Cost.** After an outage of writes the grace starts up to three calls later, which was not measured on real processes.

**What that left.** Fleets of 6 and 60 were simulated for 60 s with 30, 50, 65, 80 and 97% of writes throttled or failing, under two seeds. The four runs in which 65% failed with
no throttle each sealed one live box, and the other 36 none. The likely cause is a warden whose own writes were lucky, while leases were not stretched.
Demanding that the verdicts in a row also span a second still sealed a box in 4 of 80 such runs, and was not kept.

**Campaigns.** Each is a first run, with the two new faults. None had a failure.

| code | seeds |
|---|---|
| The first fixes of F55 to F57 | 2,000 small, from 91000001 |
| With F93's | 5,000 small, from 92000001; 16 of the reference size, from 92500001 |
| With F57's second part | 2,500 small, from 93000001 |

## Writes that fail at random

**Cause.** Three verdicts in a row are no rare luck when a third of the writes land, and dozens of boxes stand in for the wardens, each with only a few writes to judge by.
Failures that are not throttles do not stretch leases either, so a box needed only 9 s of bad luck.

**Fix.** Each step only delays a seal. The table has live boxes sealed in simulated spells of 60 s, with each step added to those before it.

| step | 30 boxes, 65% fail | 30, 80% throttled | 300, 65% fail | 6, 65% fail |
|---|---|---|---|---|
| Before | 37 in 40 spells | 17 in 40 | 17 in 3, at 600 boxes | |
| Twelve verdicts in a row, if failures and verdicts have been taking turns | 4 in 40 | 4 in 40 | 9 in 4 | |
| While many boxes' beats come late, a silent box has 20 s (`LateBeats`) | 0 in 40 | at least 1 in 40 | 0 in 6 | 2 in 100 |
| The same while two of the warden's last eight writes have failed | 0 in 100 | 2 in 200 | | 0 in 200 |
| On either sign, a warden with a seal to make first wants twelve verdicts in a row | 0 in 40 | 0 in 160 | | 2 in 300 |

Half of the writes failing had sealed 14 in 40 spells, and seals none in 40.

**Tried.**

| option | result |
|---|---|
| The 20 s on a slow bucket too | In a brown-out the mark named a later time than the seal came, and the last box knew of a death after 6.9 s, not 4.5. |
| Wardens beat at once whenever two of eight writes have failed (5882a3e) | Under a throttle the extra beats hid it, and commits were slowed less. They probe only with a seal to make. |
| Counting the failed writes of a total outage | It put off seals after the return, for no gain. Two failed reads in a row clear the count. |

**Tests.** `nobodyIsSealedWhileWritesFailAtRandom` and `aBoxThatDiedAsTheyDidLeavesSoonAfterwards`.

**Cost.** A death is known after 20 s, and not 7.2, if two boxes and a twentieth of the fleet have beaten over a second late in the last 5 s. That was not measured on real processes.

**The twelve verdicts had no bound in time**, and kept dead boxes for minutes: see [F159 and F165](F159-twelve-verdicts-keep-dead-boxes.md), which also have the figures of today's rule.

## A throttled box tried too seldom

**Found by** running `StormsTest.anOutageThatEndsInATightThrottle` at other seeds: with 150 boxes on 100 requests a second, a live box was sealed in 2 of 100.

**Cause.** Under a throttle a box beats every 6 s, and its resends backed off to that period. So it had about a dozen tries in a lease, of which the bucket refused two in three.

**Fix.** A throttled beat is sent again within 0.8 s, as it already was once the lease had lapsed (`BeatBackoff`). Where each try is refused at random, a beat takes as many tries however they are spaced.
It does not apply on a slow bucket, or where the fleet is too large for its budget to afford it.

| simulated, 15 seeds each: gaps between a live box's beats | of 16 s or more, before | after | of 20 s or more, before | after |
|---|---|---|---|---|
| 150 boxes on 100 requests a second | 433 | 1 | 6 | 0 |
| 150 on 40 | 4,849 | 1,435 | 1,989 | 429 |
| 30 boxes, 80% of writes throttled, 150 spells | 1,560 | 179 | 344 | 24 |

**Weighed.** Giving such a box 30 s or more, and not 20 to 26, would have taken that time from both deadlines.

**Test.** `aThrottleOfMostWritesSeldomOutlastsAStretchedLease`: 17 to 23 lapses in half an hour before, and 0 to 4 after, at five seeds.

**Cost.** 4% more beats landed in the first row, and 18% in the second. A bucket that throttles every write gets 1.7 tries a second from each box some 10 s sooner.

## What is left (open)

**What no rule can remove.** A dead box and one whose every write fails leave the same bucket, and a death must be known in 45 s. So a warden that is lucky throughout can still seal a box that is not.
Both cases in the last row came in the first 20 s of a spell, in a fleet with few writes to judge by. The box had stopped serving by then, so the harm is one needless failover.

With today's rules, 3 of 6,600 simulated spells of 60 s sealed a live box (3 to 30 boxes, 65 to 90% of writes refused). Two came within 15 s of the spell's start, from a warden that had seen too few failures,
and one after 34 s in which nothing of that box's landed. Doubting the bucket at a warden's first failed write would end the first kind, and would slow an ordinary failover to 20 s whenever one write in eight had failed. It was not tried.

`aBoxWhoseWritesAllFailWhileMostOfEveryonesDoIsNotSealed` in `KnownGapsTest` shows the second kind, and is expected to fail.

## The one rule

[One rule](../one-seal-rule.md) has since replaced all of the above. A warden now always writes before it seals, which makes the first kind a matter of calculated, small chance.
The second kind stays: that test wants a box spared for 43 s while 55% of writes fail, and `HalfTheWritesRefusedTest` wants a dead one gone in 45 s while 50% do.
