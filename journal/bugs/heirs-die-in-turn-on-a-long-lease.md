# Heirs that die in turn on a long lease miss the 60 s (fixed)

**Found by** an independent test of failover. In the simulator it killed an owner, and then each heir as it was about to claim, with wardens or without.

**How it showed.** A slot was opened to all only when its standby went silent before its heir was sealed. On the usual lease the seal comes first, so the dead standby became the heir and got a standby of its own.
Each dying heir then cost about a lease. The one test of such chains had a lease of 20 s. The tree at 51d5a806 failed in the same way.

**Mended first.** A slot is also opened when its heir falls silent, if it has been passed on twice within 30 s, and two boxes have crashed in that time. Three deaths in a row by chance cost a read by each box. `headline-short` has the same figures with it and without, and 300 fresh seeds passed.

| twelve boxes, usual lease | rebound before, s | now |
|---|---|---|
| Eight heirs die, in a brown-out | Over 60, at 12 seeds of 12 | 27.7 to 49.9, at 8 seeds |
| Ten die before, and eight now, on a sound store | 27.3 to 48.3, at 5 seeds | 19.8 to 22.4, at 9 seeds |

**What that left.** On a lease of 12 to 20 s, which a witnessed fleet has once its edges are gone, it takes much longer to find each heir silent. Before that change, three such heirs in a brown-out missed the 60 s at 4 seeds of 12.
So did two or three with wardens that die too, once on a sound store. And in a brown-out, wardens that beat but cannot write the dead box's beat left it known after 45 s, at 2 seeds.
Of 239 seeds with such faults, 10 missed a deadline, and none on the usual lease. Six of the ten also miss at 51d5a806.

**Mended since.** The traces of those misses showed four causes.

| cause | fix |
|---|---|
| Each dead heir took two missed beats to find, which is 12 s or more, and then got one standby. | On a long lease, an orphan is opened to all when its first heir is 2 s late with a beat (`LateClaims`). |
| The seal of that heir closed the slot again, perhaps a second after it was opened. | Such a slot is opened in the write that passes it on, and stays so for 8 s. |
| On a slow bucket other boxes left a late seal to the wardens for 10 s more, as if there were hundreds to make. | They wait only if the mark names over 32 silent members (`Takeover`). |
| A warden whose own calls hang thinks again and again that the bucket has just returned, and then names no standby for 15 s. | Late claims are exempt. |

Simulated, on a lease of 20 s in a brown-out, as seconds from the owner's last beat:

| | before | now |
|---|---|---|
| Eight heirs die | 16 of 40 seeds miss, and the rest take 40.5 to 55.9 | None of 24, 32.1 to 39.3 |
| The wardens, eight more writers of the roster and four heirs die | 5 of 24 miss with the first fix alone | None of 24, 31.8 to 54.6 |
| The wardens cannot write the dead box's beat, and three heirs die | 12 of 24 miss with the first fix alone | None of 24, 38.7 to 55.2 |

**The first version slowed a power cut.** `PowerCutTest.andSoIsAllOfIt` took 14.0 s where it had taken 10.8, and allows 12. Each part of the change was taken out in turn, at that test's one seed.
It was back at 10.8 s without the opening as a slot is passed on, or without the 8 s for which it stays open. The rule for long leases now waits until no member is left that fell silent before this warden started.

**Not built:** a second box that reads every late claim. It cannot know that the first has succeeded, and nor can a third, so every orphan would cost several reads. The heir's beat tells as much for nothing.

**Cost.** On a lease of over 10 s, or under a throttle, an heir that falls silent within 30 s of inheriting costs each box a read of those slots, and their apps do not start early. A box that its witnesses miss does not count.

**Tests.** `norOnTheUsualLeaseInABrownOut`, `norOnALongOne` and `norIfTheWardensCannotSealTheOwner` in `StormsTest` each failed before their fix.
