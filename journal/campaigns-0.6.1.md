# Campaigns of fresh seeds for 0.6.1

A seed belongs to its commit. A count with `+` is the last one printed before that campaign was stopped.

| commit | size | first seed | run | failed on the first run |
|---|---|---|---|---|
| ce43b039 | small | 9100000 | 403+ | none |
| ce43b039 | reference | 91000000 | 6+ of 12 | 91000002 |
| 22f08caf | small | 9101000 | 527+ | none |
| 6c5d6877 | small | about 9200000 | 20,000 | [16](#20000-small-seeds) |
| 6c5d6877 | reference | 92000000 | 21 | 92000012 |
| 1588290f | small | 9350001 | 300 | none |
| With G299's fix | small | 9400000 | 4,000 | none |
| 98a36e35 | reference | 94000000 | 6+ | none |
| 55576fdb | small | 9500000 | 5,000 | [9503134](bugs/G615-old-address-halts-a-recovered-fleet.md) |
| 55576fdb | reference | 95000000 | 12+ | none |
| ad304d0d | reference | 96000001 | 50+ of 100 | 96000040, 96000042, 96000046 |
| d713c93c | small | 9700000 | 20,000 | [9](#20000-more) |

The first three are few, and say little: the last campaigns [for 0.6.0](campaigns-0.6.0.md#before-the-release) had one failure in 2,000 to 3,500 small seeds.
The large campaign was stopped to free its memory for a replay. Three such seeds at once spent minutes collecting garbage in a heap of 17 GB.

| seed | checker | cause | outcome |
|---|---|---|---|
| 8263166 at 381a34ec | `StartsKillNothing` | [G160](bugs/G160-reserved-memory-is-not-kept-free.md) | Fixed in 22f08caf |
| 91000002 | `Recovers` | [G200](bugs/G200-two-recoveries-outlast-the-last-check.md) | Open |
| 92000012 | `Recovers` | Dark after a `recover`, like G200. It was not replayed. | Open |
| 9503134 | `DeathKnownIn45` | [G615](bugs/G615-old-address-halts-a-recovered-fleet.md): the roster was there, and an edge halted a sound fleet. | Open |
| 96000042 at ad304d0d | `Recovers` | G200, with `restore`. The faults ended at 408 s, one run ended at 499 s, and the next was 37 s old at the check. | Open |
| 96000040 at ad304d0d | `Recovers` | Not G200. Its one `restore` ended at 252 s, and every slot was claimed by 291 s. The check ran from 316 to 346 s, and 128 hostnames stayed dark. The one named got `BUCKET_AWAY`, and its app never started. | [Traced and fixed](lost-site.md#three-old-failures) |
| 96000046 at ad304d0d | `Recovers` | Like G200, with one `restore` of 130 s. It ended at 304 s, 87 s after the faults, and claims went on until a second before the check failed, at 346 s. | Open |
| 9610430 at 3b19d6f6 | `StartsKillNothing` | An app was told to give way at 190 s, and was still there over 11 s later. Meanwhile the box started apps of 194 and 240 MiB. | Open; cause unknown |
| 6200360 | | Unknown | It failed once on an earlier commit, and could not be reproduced. |

## 20,000 small seeds

All are at 6c5d6877. "Replayed" means that the seed keeps every promise there with only the checker changed.

| seeds | checker | cause | outcome |
|---|---|---|---|
| 9219225 | `ReboundIn60` | [G350](bugs/G350-disowned-slot-is-never-claimed.md) | Fixed |
| 9201366 | `BystandersUndisturbed` | [G351](bugs/G351-errors-in-a-move-make-boxes-stuck.md) | Fixed |
| 9209806 | `BystandersUndisturbed` | [G352](bugs/G352-box-on-probation-cuts-requests.md) | Fixed |
| 9217269 | `BystandersUndisturbed` | A box that could not write gave a slot up. The checker blamed an order that waited there. | [Check replaced](replaced-tests-0.6.1.md); replayed |
| 9218293 | `DefinitionsHold` | The run that a deploy had ended came back, as it should. The checker expected that of a paused former owner. | The same |
| 9209916 | `StateFollowsApp` | The catalog went back past a recovery, so the next one marked apps with no state as lost. The checker blamed the move that carried the mark. | The same |
| 9202663 | `StateFollowsApp` | [G312](bugs/G312-move-adopts-twice.md) | Fixed |
| 9201611, 9207536, 9210147 | `ConstraintsHold` | [G330](bugs/G330-set-of-pools-leaves-a-run.md) | Fixed |
| 9202649, 9212465 | `BlameHasCause` | [K70](bugs/K70-innocent-app-is-held-back.md) | Open |
| 9209134, 9210114, 9211878 | `Recovers` | The simulated operator was at fault. | Fixed in 38e866f7 |
| 9215130 | `Recovers` | It looks like those three. | Not traced |

## 20,000 more

All are at d713c93c, which has three changes to the protocol that were later undone. No checker was changed for these, and none has a test of its own.

| seeds | checker | verdict |
|---|---|---|
| 9710473, 9716611 | `DefinitionsHold` | By the traces, the checker's error. The old run came back after two failed deploys in a row, as [G555](bugs/G555-move-after-a-failed-deploy-runs-what-was-set.md) intends. `ReturningRun` does not set `awaitsTrial` again for the second. |
| 9717427, 9712147 | `DefinitionsHold` | The checker's [errors](immutable-versions.md#tests), about apps that were deleted. |
| 9711030, 9712680, 9717243 | `BlameHasCause` | Not traced. Earlier such seeds were [K70](bugs/K70-innocent-app-is-held-back.md). |
| 9706514 | `BystandersUndisturbed` | Not traced. An app was stopped beside two handovers of others. |
| 9716152 | `ReboundIn60` | [Traced and fixed](lost-site.md#three-old-failures). A slot with no last owner was not claimed in 60 s. |

## What 0.6.0 left open

The commits of [those seeds](campaigns-0.6.0.md#before-the-release) are not in this repository's history, so none could be replayed. The verdicts are from reading, and from the campaign above.

| seeds | checker | verdict |
|---|---|---|
| 7402980, 7506776 | `StateFollowsApp` | The checker's error, as in 9209916. |
| 7506219 | `DefinitionsHold` | Open, as part of [K58](bugs/K58-undone-claim-is-made-twice.md). |
| 7300442, 7308542 | `DeathKnownIn45` | Fixed: [K64](bugs/K64-outage-in-a-move-delays-a-seal.md). |
| 7410498 | `DeathKnownIn45` | Probably K64 too. That checker failed in none of the 20,000. |
| 7006929, 7014429 | `DeathKnownIn45` | Open. A beat that a late delete has removed has no date, which is [K24](bugs/K24-deleted-beat-after-an-outage.md). The checker now allows the longest lease for it, so its silence proves nothing. |
| 7004262, 7011426, 7300988 | `BlameHasCause` | Never traced. 9202649 and 9212465 fail in the same way, and stand in for them. |
| 7305341, 7408731 | `BystandersUndisturbed` | Unknown. Handovers that wait for other apps are the sign of both 9217269 and G352. |
| 7402568 | `BystandersUndisturbed` | Unknown. Nothing was recorded of it. |
| 7401710 | `StartsKillNothing` | Probably [G160](bugs/G160-reserved-memory-is-not-kept-free.md), where neighbours gave way too late. That checker failed in none of the 20,000. |
| 7200007, 7200009, 7220005 | `Recovers` | [The check was wrong](checks-reviewed-0.6.1.md#recovers-at-the-reference-size). |
| 7220010 | `Recovers` | It looks like [G200](bugs/G200-two-recoveries-outlast-the-last-check.md). |
| N26 | `ComesToRest` | Made rare, not ended: it is the fleet of [memory that wanders](balance-and-churn.md#memory-that-wanders). The checker failed in none of the 20,000, but the first fix had no margin, and `WanderingLoadTest` later failed with 10 moves in ten minutes. Since [the second](balance-and-churn.md#half-was-too-little), 22 seeds make at most 4. |
