# What an heir does with its orphans

## The problem

[The slowest heirs](where-the-time-goes.md#what-stands-in-the-way) took 15 s where the limit is 10, and some drills ended with an orphan still dark, yet printed `PASS`.
The drill now fails `orphans_come_back` for that.

The logs of 0.7.0 on 30 machines, over 20 deaths at light load and 20 at 80% of the peak, say which orphans are late. The classes are told from the log lines, so a few orphans may be in the wrong one.

| | light: orphans; mean dark, s; over their target | at 80% of the peak |
|---|---|---|
| Its early run was adopted | 654; 8.1; 65 | 645; 10.6; 302 |
| No early run: it had failed over a moment before | 38; 10.8; 29 | 25; 15.4; 25 |
| No early run: it had been moved a moment before | 3; 9.3; 2 | 1; 11.1; 1 |
| No early run: a move of it was pending | 20; 11.8; 16 | 19; 17.2; 19 |
| No early run: no image in time | 4; 10.3; 2 | 44; 19.8; 44 |
| No early run: no turn, or another reason | 3; 12.2; 3 | 40; 18.8; 40 |
| Of all these, its heir lacked the image | 55, of which **51** were on a box that had joined in the last 75 s | 160, of which 64 |

**So at light load a tenth of the orphans, those with no early run, had nearly half of the misses.** And a missing image was a matter of boxes that had just come back empty.

The floor is the later of the claim and the app's own start, begun when the edges notice the silence: about 7.3 s, or the start plus 1.3 s.

## Early runs for all

| orphan | now |
|---|---|
| [A move of it is pending](bugs/pending-move-costs-the-early-run.md) | The taker sees that the owner's other slots have standbys. It reads the binding and the volume again, and treats the app as any orphan. |
| [Its run is young](bugs/young-run-does-not-start-early.md) | The beat names a version that has run for a lease on an earlier box. A handover passes that on, and so does a failover in which the heir could start it early and lived. |

Passing it on through every death was not built. An app whose data has turned poisonous would then kill a standby at each failover, and those deaths would make its own chain look like chance.
Counting a run's age from its launch was not built either: a start that was slow on a crowded box says nothing of how soon it does harm on an idle one.

## The order of starts

An heir had two places for orphans on each core, and gave them to whichever had its image and volume first. An orphan with 356 requests a second so waited until 11 s for two with 2 and 10.

| option | verdict |
|---|---|
| Keep a place while the worthiest one's volume loads | Not built. Each slot's notice comes by itself, so the worthiest may not be known yet, and a missing image would idle the place for seconds. |
| Start all at once, with weights by rank | Not built. Weights would have to change as starts end, which needs a new order to the guard. |
| **A start fills places by its worth beside the newcomer's** | Built. It counts as the square root of that ratio, and as two at most. Equals share a core as before, the busiest passes quiet ones, and they begin beside it only while it pauses. |

The simulator had nine boxes of one core and 270 apps under Zipf traffic, with the busiest app on about half a core, and 20 deaths. Only this rule differs, and each cell has seeds 1 to 3.

| | two places for whoever is first | by worth |
|---|---|---|
| Requests that met a dark orphan | 2,468; 2,818; 1,639 | 2,436; 2,150; 1,356 |
| Mean dark time of the ten busiest apps, s | 10.3; 11.7; 11.2 | **10.4**; 10.1; 10.1 |
| Mean of all, s | 13.2; 13.6; 12.4 | **13.3**; 12.8; 11.5 |
| p99 of all, s | 45; 37; 42 | **48**; 32; 36 |

**The wrong guess was that the busiest should always have the core alone.** In a real drill on a full core, two orphans waited 19 s behind one whose weight got it only a sliver.
There a second start takes its share from the neighbours, and hardly from the first. So a start that gets under a third of what it wants counts only once. That was not measured by itself.

No fetch for a planned move begins while an orphan starts. One that has begun runs on.

## Why an heir lacks the image

| of those 55 | cause | now |
|---|---|---|
| 23 | The slot was on its way to the empty box, which had yet to fetch it. | The fetch is an orphan's from the first sign of silence, where it was a move's until the seal. |
| 23 | No live box had it. By reading, the slot had lost its heir, was dealt to the box that had come back empty, and waited there behind base layers and other owners' images. | A slot with no ready heir is dealt to a box that is not being filled. It may move to one later, and the beat names the first until the second is ready. |
| 9 | Another box had it, and was passed over. | The same as before |

The simulator's fleet is fuller, and has another main cause. With the harness of 20031698, 30 boxes and 30 deaths, 6 to 10% of the orphans lack their image, with the second rule or without.
Nearly all of those have a ready heir that is passed over, mostly because it has no memory left.

| simulated, seeds 11 to 13 | before d6b3aac4 | 825bd2cc |
|---|---|---|
| Orphans with no early run, of about 980 | 43; 35; 42 | 29; 22; 16 |
| Over their target, % | 5.3; 3.5; 4.3 | 4.8; **3.8**; 2.3 |
| Dark p99, s | 15.9; 12.8; 13.0 | 13.2; 11.3; 12.0 |

Those two differ by three changes, which were not measured apart. The model's apps give up on their state in about 1% of early runs, which the first row includes.

## Orphans that never came back

| way | now |
|---|---|
| [An innocent app is a suspect](bugs/innocent-app-waits-or-is-held-back.md) | It is so less often, and waits only behind a turn that can decide something. Letting slow suspects share a turn (825bd2cc) was undone. |
| [A starved run is restarted as hung](bugs/starved-run-is-taken-for-hung.md) | It is not judged until it has had some CPU. |
| A start's time limit counts its wait for a core | It did not. |
| Visitors starve the start, or it is moved in the middle | Edges hold the visitors, and no app is moved while it starts. |

## Real drills

Each is one run of `bin/container-fleet` with five boxes. The store, the edges and the drill shared six cores with the boxes, on a machine with a load of 70 to 110, so the times are rough.
The builds differ by other work too, above all on how visitors wait and how heirs are chosen.

| run; seed | build | orphans | dark p50; longest, s | verdict |
|---|---|---|---|---|
| `small`; 7103 | fd15581a | 26 | 7.3; 40.7 | A suspect waited 30 s. |
| | 825bd2cc | 25 | 7.3; 11.6 | Passed |
| `small+peak`; 7103 | 3d75e310 | 31 | 16.3; never | **Failed:** a suspect waited 25 s. |
| | 825bd2cc | 20 | 8.5; 16.6 | Passed, but overloaded boxes refused 6,879 requests of bystanders. |
| `small+peak`; 7311 | 825bd2cc | 18 | 10.2; never | **Failed** |

In the last, one box died twice and was on probation, so three boxes carried four fifths of the peak of five. A start of 6.4 s came last of four on a full core, and ended 33 s after the death and 7 s after the run.
Another drill shared the cores while that one measured its peak.

## What stands in the way

- **A full core gives its starts only their weight,** which is what failed the last drill. More would be taken from its visitors.
- **A full heir is passed over,** for one that must fetch. An heir refuses a slot only once it has no room at all, and its owner then waits 10 s. [Refusing sooner](many-deaths.md#what-lost) gained little, since the others are nearly as full until the empty box has been refilled.
- **An empty box that inherits** must unpack the bases first. With seven orphans on four bases, that took 26 s in one drill at the peak.
- **An orphan's fetch weighs a quarter of all the apps together,** the other orphans' starts among them. In that drill a layer of 2 MB took 7 s, where an idle core needs 0.5 s.
- **A box that is being drained** has no slot left that could get a standby. If it dies, its takers learn so only at the seal.
- **An heir that dies too** costs a second lease.
