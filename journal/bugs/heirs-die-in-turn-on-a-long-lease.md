# Heirs that die in turn on a long lease miss the 60 s (narrowed)

**Found by** an independent test of failover. In the simulator it killed an owner, and then each heir as it was about to claim, with wardens or without.

**How it showed.** A slot was opened to all only when its standby went silent before its heir was sealed. On the usual lease the seal comes first, so the dead standby became the heir and got a standby of its own.
Each dying heir then cost about a lease. The one test of such chains had a lease of 20 s. The tree at 51d5a806 failed in the same way.

**Mended.** A slot is also opened when its heir falls silent, if it has been passed on twice within 30 s, and two boxes have crashed in that time (`Standbys.openChains`). Three deaths in a row by chance cost a read by each box. `headline-short` has the same figures with it and without, and 300 fresh seeds passed.

| twelve boxes, usual lease | rebound before, s | now |
|---|---|---|
| Eight heirs die, in a brown-out | Over 60, at 12 seeds of 12 | 27.7 to 49.9, at 8 seeds |
| Ten die before, and eight now, on a sound store | 27.3 to 48.3, at 5 seeds | 19.8 to 22.4, at 9 seeds |

**What is left.** On a lease of 12 to 20 s, which a witnessed fleet has once its edges are gone, it takes much longer to find each heir silent. Before that change, three such heirs in a brown-out missed the 60 s at 4 seeds of 12.
So did two or three with wardens that die too, once on a sound store. And in a brown-out, wardens that beat but cannot write the dead box's beat left it known after 45 s, at 2 seeds.
Of 239 seeds with such faults, 10 missed a deadline, and none on the usual lease. Six of the ten also miss at 51d5a806.

**Left to try.** Let a second box read a slot whose claim is a few seconds late, without waiting for its heir to look silent.

**Tests.** `norOnTheUsualLeaseInABrownOut` in `StormsTest` failed before. `norOnALongOne` is expected to fail.
