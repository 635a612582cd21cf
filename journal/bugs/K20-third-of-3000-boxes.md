# K20: a third of 3,000 boxes are replaced late in a brown-out (shows in few draws)

**Found by** the [sum of the deadlines](../../protocol/README.md#the-deadlines-as-a-sum), which gives 45 s and 83 s. Two simulated incidents at a tenth of the size had kept both deadlines.

**How it shows.** The full size was then simulated: a site and the wardens die 32 s into a brown-out that also fails a tenth of the calls. It was worse than the sum. Each row is one draw.

| | most on warden duty | known to all | longest wait for an owner |
|---|---|---|---|
| Before | 565 | 93 s | 108 s |
| Boxes that remember a crowd hold back | 275 | 62 | 70 |
| And leases stretch while the mark names many; not kept, since it made [K23](K23-mass-death-in-an-outage.md) worse | 55 | 59 | 72 |

Two later draws took 61 and 66 s to be known and 69 and 71 s to be rebound. With the stand-in's fix of [K23](K23-mass-death-in-an-outage.md), among other changes, the same two take 56 and 57 s, and 61 s from the deaths.

**Cause.** The sum leaves out what takeovers cost. A box held back only if it had been throttled twice in a row in the last 5 s, and at this size most make one call in that time. Hundreds listed three pages each,
which made the work later, and so brought more of them in.

**Fix so far.** On a slow bucket, a box beyond the first 32 that is being throttled, or has seen 32 before it beating, waits 10 s longer, and only for a late mark.

**Why it stayed open.** The beats and polls of 3,000 boxes take 800 to 1,000 of the brown-out's 1,000 requests a second. The 2,000 calls of the seals then take 20 s, and can begin only when the 20 s leases end.
`cluster set` warns of this fleet, and names a `budget` that would do by the sum.

**Since then.** With [seals first](../seals-first.md) the 60 s is kept, and the 45 s in some draws. That page has the runs.
Its last two draws kept both, and so did four more at the full size with 0.6.0 (seeds 1, 2, 3 and 7), and six at a tenth. So it is no longer listed as known, though the 45 s has little to spare.
The test missed it while commits [waited for a beat](../sequences-in-beats.md#waiting-for-the-beat), and passed before and after. Whether the early beats or only the draw did that is not known.

At 71fd28e0 it missed the 60 s. The trace shows no stuck box, only no slack: claims began 38 s after the deaths, 150 of them fell in the last seconds, and one heir had two calls fail.
At e0b54e49, seeds 1, 2, 3 and 7 keep both deadlines. No change was aimed at it, so some draws probably still miss.

**Cost.** If all of the first 32 die just after such a spell, the takeover is 10 s later. The sum does not have that term: its brown-out has a third of the boxes die, who would not be those 32.
At 600 boxes, with all but the last in rank dying after such a spell, twelve draws were known in 19 to 29 s and rebound in 35 to 40 s. `StandInTest` keeps one.

**Tests.** `DeadlinesTest.theWorstCaseOfThreeThousandBoxesFitsTheDeadlines` checks the sum. `bin/test wide` has the full size.
