# Campaigns of fresh seeds for 0.6.0

Receipts, the one seal rule, release through the beat, bounded rides, upgrades in place, cluster moves and splitting slots
all arrived together. These campaigns were the first over all of them: `bin/simulate campaign FIRST LAST`.
A seed belongs to its commit. A count with `+` is the last one printed before that campaign was stopped.

| commit | first seed | run | failed on the first run |
|---|---|---|---|
| 30cc1224 | 5000001 | 2,000 | 5000240, 5001251 |
| 30cc1224 | 5002001 | 1,309+ | 5003170 |
| 30cc1224 | 5004001 | 173+ | none |
| 4608cc7d | 5005001 | 4,000 | 5006735, 5007220, 5008710 |
| 69911d86 | 5010001 | 10,907+ | 5010542, 5010642, 5014180, 5014379, 5014986, 5015363, 5017741, 5019350, 5020038 |
| 1edc35cf | 5030001 | 5,103+ | 5030461, 5031866, 5032050, 5033813, 5033858 |

1edc35cf has every fix of the product below but the last.

## Fixed in the product

"Replayed" means that the seed passes at its own commit with the fix applied. A fix may shift the random draws, so that is weak
evidence. Each test named here was seen to fail without its fix.

| seeds | cause | fix | shown by |
|---|---|---|---|
| 5015363 | A deploy succeeded. Its slot closed for a handover, which was put off, and the app started from the stored version. The verdict then landed, and the old version ran on after the deploy was confirmed. | A start uses the deployed version until the verdict is stored. | `HandoverInOutageTest`; replayed |
| 5014986 | A mover tests a key that is listed but missing by creating an empty object. It met that probe on a retry, and copied it to the target. | A probe reads as missing, and is deleted. | `CrossingTest`; replayed |
| 5014180 | `recover` renamed a scheduled app to `recovered-ID`. Its owner looked it up by the old name, and never woke it. | It is found by id. | `TornCopyTest`; replayed |
| 24503001 at a777ad79, with witnesses forced on | An upgrade in place forgot the revision clock. A box died just afterwards, an outage followed, and nobody could date its beat. | The clock is handed over. | `UpgradeInPlaceTest`: without it, the seal comes 21.4 s after the outage |
| 5003170 | With 90% of all writes refused, chance made some boxes stuck and others proven. The stuck gave up slots that served. | A box whose beats mostly fail proves nothing. | `ReleaseThroughTheBeatTest` |
| 5008710, 5010542, 5010642, 5020038 | A fault that all boxes shared ended. The first to pass its test made others give up slots, about a second before they passed too. | A box must stay stuck for 5 s after a peer has passed. It now looks for peers at once, so those 5 s usually lie within its first 10 s. | `ReleaseThroughTheBeatTest` |
| 5000240 | One edge began a transfer after another had ended the split. | The commit checks that the split goes on. | Replayed only |
| 5007220 | A suspect's visitors gave up before its turn. It never started, and was held back for good when the box died. | Its turn wakes it. | `HarmfulAppTest` |
| 5019350 | With the dead box's beat collected, an app that is asked for at once counts as having run there. That guess was also made after a handover a minute later. | Only a claim within 20 s of the death makes it. | Replayed only |

For 5003170 the other choice was that a stuck box keeps its slots while its own beats mostly fail. It was not built: a box with one bad path
would then keep slots that a sound peer could take.

The first test of the upgrade passed without its fix. It made listings hang so that no warden would see the last beat, and that
put the upgrade off until they worked again.

## Checkers that were wrong

| seed | checker | error | now |
|---|---|---|---|
| 5001251 | `BystandersUndisturbed` | It asked the retired agent's copy of a tenure whether the slot was open. That copy never closes. | It asks the acting agent too. Replayed. |
| 17000537 at 948e4454 | `BystandersUndisturbed` | It judged a split's move again 19 s after it began, when its slot had lost another app. | Each move is judged as it begins. Replayed. |
| 5014379 | `CommitsKept` | A paused box confirmed, after a restore, a commit that had landed 24 s before that began. | It goes by when the commit landed. Replayed. |
| 5030461 | `RightBox` | A generation that a rollback gave twice erased the first claim. | It keeps both. The seed still fails: see below. |

An earlier trace showed a crashing deploy, just after an upgrade in place, that returned to version 1 though version 3 was confirmed.
Version 3 was a `set`, so that return is right. `DefinitionsHold` compared tenures by identity until 67998faa. That is from reading; it was not replayed.

## Open

| seeds | checker | what happens |
|---|---|---|
| 5030461 | `OneServer` | **Two boxes admit requests for one slot.** Its binding goes back to a version that was released. The owner is draining, and its calls for bindings hang, so it neither notices nor lets go. Another box claims the old version 6 s later, at the owner's generation. The promises name no such exception. Not tried: refusing that claim while the former heir's beat still lists the slot, or an edge's halting the fleet on two words for one generation. |
| 5033813 | `StateFollowsApp` | The store is emptied twice and then gets an old disk. An import with an app's old id lands during the fourth `recover`, which leaves that app empty and not marked as lost. Whether its state could still be had was not established. |
| 5031866, 5032050, 5033858 | `DeathKnownIn45` | The cluster moves while the boxes are cut off, and one of them is dead. It is not sealed within 15 s of their return. All three fail at 69911d86 too. A guess, not verified: its copied beat has a new stamp, so it cannot be dated or counts as put back. |
| 5006735 | `BlameHasCause` | A box crashed within 0.2 s of storing a suspect's turn, before the app started. The turn must be stored first, and no heir can tell that from an app that kills at once. |
| 5017741 | `Recovers` | Two apps are not served within 30 s, in a slot with 30 suspects on trial. They are probably waiting for their turn, which may take 30 s. |
| an earlier trace | `ComesToRest` | 96 apps that sleep and wake on 26 boxes, most about a third full, still make some ten moves a minute after ten minutes. Not traced further. |

Somebody other than their author read the changes to `RightBox`, `CommitsKept` and the judging of a split's move, and agreed.
