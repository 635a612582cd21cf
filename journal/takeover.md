# One takeover rule

## Problem

Every campaign found new seeds that missed the 45 s or the 60 s, and each was mended with a mechanism of its own: a logbook, a recollection,
lookouts, stragglers, a probe, an election and four kinds of poll. The cause was shared. The roster's pulse said that a warden was alive, and not
that any work had been done, so each warden that pulsed and died set every other box's clock back.

## What the roster should say instead

| option | weakness |
|---|---|
| A pulse that is withheld while any member is overdue | Needs no new field. But with a death every few seconds there is never a pulse. Not built. |
| The oldest last-beat stamp among the members | It hands on no proof. With a 20 s lease and a clock that has stepped, every box must start its own watch by 20 s, so each such death would put some 500 of 600 boxes on duty (arithmetic). After a step back, the oldest stamp is a live box's. Not built. |
| The silent members by name, each with its watch and its due time | About 100 bytes for each, up to 256, read by every box. |

We built the third. It is the logbook moved into the object that everyone reads anyway. A box that takes over finds the watches begun, and
one that does not knows when it must. Polling follows from the same rule: a box reads the roster when it would have to step in.

Three details carry the argument:

- A new warden names every member that it has not seen beat. Trusting stamps for its first mark would let a step back restart the chain.
- A due time is at least 3 s away when first named. Otherwise the whole fleet finds the work late at one instant, and rank staggers nothing.
- Boxes are ranked again by who is beating, once they have listed. So a lone survivor that ranked 599th works as the first.

Release 0.3.0 skips the mark and drops it when it writes. Such a head counts as a mark of its own time that names nobody, which is what a pulse meant.

## What was removed

`Logbook`, `Recollection`, `Lookout`, `Stragglers`, `Probe`, `OutageGrace`, `BucketContact`, `ChangedBeats`, the election, a warden's faster beats,
the wary and first polls, and a newcomer's own sealing of its predecessor.

The durations in this part fell from 53 to 20, of which 13 are in `Timings`. The code did not shrink as hoped. The same 21 files' worth had 2,305 lines
before, and 2,412 at 30970d6. That includes 147 for the sum of the deadlines, and the hooks for riding out. The estimate of 1,200 lines out and 400 in
had left out the dating of beats, the guard against beats that go back, and evictions, which all stay.

## From the lease's end to the roster

Two puts in a row, the seal and the roster, which is the floor. The body is read while the lease runs. Simulated, with 20 boxes and 300 deaths for each row:

| | lease's end to seal, p50 / p99 | seal to roster |
|---|---|---|
| Before, 8 s lease | 0.27 / 0.48 s | 0.08 / 0.29 s |
| After, 8 s lease | 0.16 / 0.49 s | 0.07 / 0.25 s |
| Before, 7.2 s lease | 0.46 / 1.04 s | 0.08 / 0.24 s |
| After, 7.2 s lease | 0.16 / 0.51 s | 0.08 / 0.26 s |

The first gain, 0.11 s, is the early read and a listing every 150 ms in place of 250, which were not measured apart. The second, 0.19 s at the median, is in
the stamps. They come in whole seconds, so a 7.2 s lease used to wait until they differed by 8. They must now differ by 7, and the watch covers the fraction.
What is left is the time until a listing first shows the beat, and the put itself.

## The grace

A warden's own beats used to measure how long the bucket had worked, with four constants, and a wave of returning beats with three more. Now any
answered listing or read of the roster counts, at a pace of (1 − s)², where s is the share of calls that fail. A live box fails n attempts with
probability sⁿ, and that pace keeps it near 1 in 100,000 for any s. In four scripted outages that end in a throttle of 0.3 to 0.8 requests a second
for each box, no live box is sealed. Those runs showed a second cause of moves: a box whose reads were throttled gave up its slots as if it were broken.

## Wrong turns

| what was tried | what happened |
|---|---|
| Grace earned only on duty, and voided by each returning box | A takeover after an outage took 6.4 s where the old design took under 6, and the first seal in a brown-out 9.4 s against under 9. |
| A pace of (1 − s)⁴ | In a brown-out during a deploy of 600 boxes, a seal took 35 s. |
| The whole fleet polling closely for as long as a seal is due | In that run the polls kept the throttle on, which slowed the grace. They now back off as calls fail. |
| Reads and deference by rank alone | In that run the box that kept winning the roster ranked low and read little, and the seal went unrecorded for 10 s. The last writer now acts as the first. |
| Starting the grace afresh after each outage | A death that met a 5 s outage took 12.6 s to leave the roster at the median. Adding it up gives 12.0 s. |
| Remembering a version for ever, to notice a beat that goes back | After a step back of the store's clock, beats seen minutes earlier made rightful ones look rolled back: one seed in 60,000. |
| Deleting whatever else lay under `rosters/` | It took the spare copy of the settings too. A test now holds that. |

## Deaths among other faults

A long drill had a dark p99 of 15.5 s. Scripted with 20 boxes, an 8 s lease and 60 deaths each, from the death to the roster:

| the death comes | before, p50 / max | after |
|---|---|---|
| with all three wardens' | 9.5 / 10.4 s | 9.3 / 10.6 s |
| up to 7 s before a 5 s outage | 10.7 / 14.7 s | 12.0 / 15.4 s |
| 2 s after 6 s of throttling | 18.0 / 19.6 s | 18.4 / 19.9 s |

Either of the last two explains such a figure, and neither is mended. A throttled box states a lease of 20 s, for 8 to 30 s afterwards, and nobody may seal it
sooner. After an outage a seal waits until no box has come back for 1.5 s. That now holds after outages of 2 s, and not only of 4 s, which is why that row got worse.

## A beat that is lost

A key that is missing at every look may have held a beat in between, on a store whose `If-Match` creates. So absence cannot be watched. Clearing the
stale read would have mended a second deletion and not a faster one. A warden now writes an eviction in the key's place, which bars the box, and watches that.

A 404 is believed only when a listing lacks the key too. Asking again would only have made a false halt rarer, since S3 may give them for 15 minutes.

## What the campaigns found

At 0941797, 59,000 small seeds had one missed deadline, the false rollback above. Of some 190 reference seeds, two missed the 45 s under a throttle that the
fleet made itself, and seven the 60 s, in claims. A campaign at 6df9c19 found three more faults here, and each has a test that failed before:

| what happened | cause |
|---|---|
| **A box was sealed as stopped while it rode out an outage of its own.** | A step back of the clock made its beat doubtful, and the seal then went by the present setting. Riding out had just been turned off, which the box could not hear. |
| A lone survivor never took over. | Its last incarnation had abandoned an unanswered put, so the bucket counted as away for ever. |
| A survivor that woke from a pause waited 20 s. | It handled an old listing on waking, after a step back of the clock. A version's last sighting now counts from when the call began. |
