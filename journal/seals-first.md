# Seals first on a strained bucket

All figures are simulated, with no edge, in the worst brown-out: 500 ms more, a third of the capacity, and a tenth of the calls failing. Times count from the deaths.
A last beat can be up to about 8 s earlier, so "known" needs to be near 37 s.

## A third of 3,000 boxes, and the wardens ([K20](bugs/K20-third-of-3000-boxes.md))

The survivors' beats and polls take about 600 of the 1,000 requests a second, and the work is 7,500 requests. So it fits, barely. Counting requests by kind showed why it did not:
172 boxes took over and listed, idle boxes went back to short leases, the look for edges' reports took 90 a second, and claims caught up while seals were due. Each throttle then brought retries.

| each step added to those before | most on duty | known | rebound | the 45 s |
|---|---|---|---|---|
| Before, with the first form of the [test of access](release-through-the-beat.md) | 172 | 65 s | over 100 s | missed |
| Seals are left to the mark's writer for 10 s more; idle boxes stretch their leases; fewer looks for reports. The roster's unbatched writes came in here too. | 16 | 37 | 52 | missed |
| Errors do not slow the polls; equal marks have one writer | 19 | 41 | 49 | missed |
| Claims do not catch up while a seal is due (the same seed) | 19 | 35 | 49 | kept |
| The one seal rule and the additive lease, from elsewhere; two other seeds, later in the brown-out | 13 | 51, 50 | 56, 58 | missed twice |
| At most one poll in a close period; claims leave more to seals (the same two) | 13 | 46, 37 | 52, 50 | missed, kept |
| The same, one more seed | 13 | 38 | 50 | kept |
| Claims stay slow for a close period after a box reads of a death (the seed that missed, and a new one) | 13, 7 | 38, 33 | 54, 54 | kept twice |

Each figure is one draw of three minutes, so the steps in one row were not measured apart.

**What is left.** Two draws are too few to call it fixed, with so little to spare. A burst of reads of beats also throttles the last claims. It is probably `Preparation`'s, and was not traced.

## 100 to 400 of 600 survive an outage ([K23](bugs/K23-mass-death-in-an-outage.md))

| | draws that miss the 15 s | worst |
|---|---|---|
| Before | 10 of 15 | 27.3 s |
| Seals are left to the mark's writer | 7 of 10 | 21.5 |
| Equal marks have one writer; errors do not slow the polls | 6 of 13 | 22.5 |
| The one seal rule, from elsewhere | 4 of 12 | 15.5 |
| Not kept: other wardens all but stop, and failed calls are repeated at once | 2 of 12 | 17.3 |

Wardens that list at the same moment can write equal marks, and each then took the stored one for its own. One trace had 2,500 reads of beats a second, and 1,450 after the fix. What is left is the chain of retries: the last of
400 seals fails three times, and so does the last of 200 polls.

## Moves

The roster counts the slots that each stopping box is handing over, so `ShutdownQueue` estimates nothing ([F222](bugs/F222-heavy-boxes-stop-all-at-once.md)). A stopping box waits for the warden to name its heirs,
and `MoveSchedule` has the warden name none while seals are due. Its gain was not measured.

A schedule in a field of its own was not needed: the progress mark already says when seals are due, and expires. Joins do not wait, since a joiner may be the only box left to take the slots.

## The sum

- It had the loss of nearly every box only on a sound bucket. In a brown-out that limits the slots to about 10,500 at 600 boxes, and so refuses [K21](bugs/K21-many-slots-in-a-brown-out.md)'s 16,384.
- It charged the claims for the beats of the dead, and the takeover for the last rank when only a third die. It used the longest grace, and charged nothing for failed calls. With those mended, 3,000 boxes give 59.5 s, where it gave 82.6.
- Bytes limit one survivor to about 50,000 slots, whatever the budget. The 50 MB/s is an assumption, and was not measured.
- A lost site's requests fit its targets with as many slots as the deadlines allow, so that needs a test and no term.
- It leaves out that one box has at most 512 calls under way. With a budget far above the default, a lone survivor in a brown-out is slower than the sum says.
