# Seeds that failed while 0.7.0 was built

Six fresh seeds failed as standing heirs, early runs and volumes arrived. A seed belongs to a commit, so each was replayed where it had failed, and again there with only its fix.
The guess was that the new features had caused them. Most were older, and the new traces had merely reached them.

| seed, at | checker | cause | fix |
|---|---|---|---|
| 393, 46a4fc31 | `DeathKnownIn45` | An agent under 30 s old dated its beats only by the last revision but one. It alone saw the last before an outage, so no warden could date its beat, and a lease of 20 s was watched anew. | A young agent also gives its oldest revision. The seal came 4 s after the outage. |
| 701010, c0f21f5e | `DeathKnownIn45` | The source of a move gave false 404s for the dead box's beat. No node can act on that, but the checker asked only the target whether the key was hidden. | The checker asks the bucket in which the key lies. So does `ReboundIn60`. |
| 710594, 73c96e63 | `JobsHold` | The heir of an app that was sent away makes up for its latest time. The store's clock had gone back past a yearly job's time, so that was last year's. | No such time is made up for if the job's result is later than the clock. |
| 730060, 1d12ae58 | `StartsKillNothing` | A start of unknown size took memory that a slow start was owed. Two apps gave way and were slow to stop, and the start grew into what they still held. | Once the slack is touched, a start that cannot finish in what is free is killed, and queues again. |
| 730601, 1d12ae58 | `EarlyRunsHold` | Under a lease of 2 s, an app that harms after 1 to 5 s had run for a whole lease. | 690c614e, [a suspect's turn](early-runs.md#harmful-apps) |
| 820134, 537ac797 | `TakersAreReady` | The owner was unreachable, and such an owner waits for no taker, since its apps are dark. | 1d12ae58, in the checker |
| 910260, 6b64de27 | `ConstraintsHold` | A version with a new constraint was marked as failed before its box heard of it. The fallback's lower number made the order look stale, so the old run went on in a forbidden pool. | Orders are compared by the version that is wanted. |
| 940598, c3abee89 | `NoCrash` | One move left a vacancy, which stands for no binding, and the next froze and copied it. The simulator took the copy for absent, and the frozen one for a binding. | It takes both for absent. Only that seed shows it: a mover skips a vacancy that it merely lists. |

910260 came from 300 fresh small seeds. 300 with volumes found nothing, and with all these fixes, nor did 400 more small ones.

For 730060, two other fixes lost on paper. Killing the apps that are stopping would cost them their last commit. Counting on their memory for only a second would evict a whole box of apps that ignore the stop signal.

## A box that false 404s sealed

`FalseMissTest` passed or failed with the trace. A refused beat is followed by a read, and no beat is sent until that is answered. The read had the usual back-off of up to a second, so a box got six tries in four seconds.
It now has the beat's own back-off, which aims at the end of the lease. In 20 spells of 404s that end 0.8 s before the apps must stop, a box lapsed four times before, and never after.
With 0.6 s it lapsed nine times, and then once. Beating on during the read would close that too, but costs a refused put for each slow read in a brown-out.

## The campaigns for a lost site

The aim was 20,000 fresh small seeds and 100 of the reference size, all passing. **It was not met:** the machine was shared, so fewer ran, and some failed.
Each campaign but that of volumes was stopped early. Its count is the last that it printed, and a seed that was still running is not counted.

| at | size | from seed | ran | failed |
|---|---|---|---|---|
| 27592fe1, before the fixes | small | 91000000 | 7,515 | 2 |
| 0f979220, the first run | small | 92000000 | 11,820 | 1 |
| | reference | 92100000 | 12 | 1 |
| | volume | 92200000 | 1,000 | 0 |
| | files | 92300000 | 499 | 2 |
| 32125609 | small | 92020000 | 1,706 | 0 |
| | files | 92310000 | 230 | 0 |

| seed, at | checker | cause | fix |
|---|---|---|---|
| 115, 5a191eb8 | `BlameHasCause` | A suspect's turn was stored before its image was fetched. A job that only waited for a registry was on trial at two deaths. An app that a beat listed as starting also counted as having run. | The turn is taken at the launch, and only an app that had become ready was seen to run. |
| 7400223, before 27592fe1 | `EarlyRunsHold` | The dead box's last beat gave the age of the run before a deploy, and heirs took it for the new version's. A version that was only set had the same hole. | The beat says which version the age is of. |
| 91000898, 27592fe1 | `JobsHold` | As 710594, but the job had no result yet. Its heir ran it for last year's time, and then for this year's. | The binding stores the time that was owed. Format 3 cannot, and keeps the old guess. |
| 91005998, 27592fe1, and files 92300366, 0f979220 | `Recovers` | An app was set to a sound server while its earlier version hung as a job. A `set` stops no run, so it is dark until the `job-timeout`. | 1e1d1256, in the checker. It demands that end, and then checks everything again. Both seeds pass with it. |
| 92003490, 0f979220 | `DeathKnownIn45` | A warden that slept through a move doubted a dead box's last beat. | [Open](bugs/seed-92003490-sleeper-doubts-a-beat-after-a-move.md) |
| Reference 92100003, 0f979220 | `Recovers` | A third `recover` in a row was still running. | [Open](bugs/G200-two-recoveries-outlast-the-last-check.md) |
| Files 92300364, 0f979220 | `FilesKept` | An app was deleted, and an import gave its id to a new one. The checker demanded the deleted app's files of it. | The checker forgets an app's writes once its deletion has finished. A second reader agreed. |

The first three have scripted tests that failed before the fixes, in `HarmfulImagesTest` and `JobsTest`. Their seeds were not replayed with the fixes.
For 115, giving up the turn when the image is found missing lost on paper: each try would still be named for a moment, and cost two writes.

**Alarms.** A cut edge raised more than three alarms in 4 of 20 timings, since it found boxes silent two by two. Counting the alarms that still stand on one sign left one of eight timings failing.
A pair now also needs room for both to turn out false, and none of the 20 fails.

**Not fixed.** In other timings than their own, three tests of `EarlyNoticeTest` failed before these changes too. Only one was traced: a box that had paused for 2 s read an edge's old complaint 12 ms before that edge
said that it reached the box again. It took itself for unreachable, and handed all its apps over. That one has [since been mended](many-deaths.md#a-starved-box).

**Planted bugs,** at 0f979220. Only seven were hunted.

| bug | caught at seed |
|---|---|
| `06-a-reboot-proves-a-stop` | 18 |
| `06-logbook-of-another-beat` | 167 |
| `06-logbook-of-another-machine` | 480 |
| `09-heir-wakes-unconfirmed` | 100 |
| `20-held-back-app-starts` | 25 |
| `24-risky-app-starts-early` | 85 |
| `20-blame-without-evidence` | None, when the hunt was stopped short of 1,000 seeds. `BlameHasCause` catches it in `HarmfulAppTest`. |

## Two seeds in a move

A campaign at 1ac2b570 failed twice, both times during a `cluster move`.

| seed | checker | cause |
|---|---|---|
| 20578578 | `NoCrash` | A deletion's note was created in the source, copied and marked as outdated, which is right. But volumes' keys lie beside the move's root, and the simulator watched only beneath it, so it missed the copy. It now sees it (676cb719), and the seed passes. |
| 20578062 | `BystandersUndisturbed` | Bindings were unwritable for 17 s, and one of the move's buckets was away. 4.6 s after the first fault had ended, a box stopped an app whose binding it had been unable to write for 15 s. Two other boxes gave slots up then too. Nothing was lost. Whether the checker should have excused it was not traced. |

## Before the release

**The aim of 20,000 small seeds and 100 of the reference size, all passing, is still not met.** Each campaign was stopped early, on a shared machine, and none of the reference size ran.

| at | from seed | ran | failed |
|---|---|---|---|
| 01722430, the first run | 93000000 | 10,474 | 1 |
| 9b886861 | 93100000 | 9,780 | 2 |

| seed | checker | cause | fix |
|---|---|---|---|
| 93004222 | `NoCrash` | [A late box wrote its beat over the frozen one in a move.](bugs/seed-93004222-beat-thaws-in-the-source.md) | 9b886861. The seed passes. |
| 93106238 | `GenerationsRise` | [A binding that a move's target lost was copied again.](bugs/seed-93106238-lost-binding-is-copied-again.md) | 5464b094. The seed passes. No campaign has run since. |
| 93108172 | `RollbackHalts` | The store lost everything and was recovered, and then restarted with its older disk. The edge reported that the catalog had gone back, and that the bucket held another cluster. Boxes that had restarted remembered nothing, and one would still serve 23 s later. | [Fixed after the release.](bugs/seed-93108172-old-disk-has-another-id.md) |

Neither fix has had a second reader.
