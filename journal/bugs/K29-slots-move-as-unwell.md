# K29: a box that had just joined was called unwell after an outage

**Found by.** The witnessed soak of 90 boxes, seed 960745940, in which 62 slots were handed over as unwell; see [the release check](../release-check.md).

**Cause.** A warden calls a member unwell whose beat has asked to join for 12 s, since such a box cannot read the roster. It counted elapsed time, on the last version that it had read.
So a box that was admitted just before an outage was blamed for the outage. The warden's write landed as the bucket returned, by when the box could have claimed its first slots, and it handed them all on.

The soak's logs were not kept, so this is not proved to be what happened there. It is the only way in which 0.4.0 called a box unwell in the runs below.

**Tried.**

| run | result |
|---|---|
| 90 simulated riding boxes through outages of 22 s: silent, refusing, and stalled | No box changed its state. |
| A restart at 48 moments before such an outage, in the simulator of 0.4.0 and of 0.5.0 | None. The guess was right, but the outage must begin between the admission and the warden's next listing. |
| 90 real boxes with the soak's settings and seed, through six outages, with each release | None. |
| The soak's whole hour in the simulator of 0.4.0 | None. |
| 12 simulated riding boxes for 15 minutes, with a restart, pause or drain every 14 s and an outage every 90 s, on 0.4.0 | A newcomer was called unwell in 32 of 200 seeds. In one it handed 24 slots over. |
| The same with the fix of [F57](F57-read-outage-moves-slots.md) | None in 60, since that excuses an outage of reads. With outages of writes alone, 5 in 60, and slots moved in one. |

**Fix.** The 12 s count from when the bucket last began to take beats, and a box's first beat is no evidence (`MembershipDiff`). No box was then called unwell in 200 seeds of the first kind and 60 of the second.

**Test.** `NewcomerTest`.

**Cost.** A newcomer that really cannot read is found out 12 s after an outage, however long it had been so. One that dies before its second beat is left to the standbys and the seal.
