# F227: a hostname that was added between a mixed restore and `recover` got a deleted app's state

**Found by** the simulator's campaign, seed 1072100034 at b0e9a03.

**How it showed.** An app is deleted while its slot has no owner, so the purge is only an order on the binding. A restore brings back the binding from before that order, and leaves the catalog.
Nobody notices, a box claims the slot, and `hosts add` gives the hostname, with no app named, to a new customer. `recover` then keeps the former app's state, and the new app is served with it.

**Cause.** The addition replaced the deleted row, and trusted that the purge was done. `recover` tells older state by a binding whose generation has not passed the row's floor,
but the claims since the restore had raised it.

**Fix.** No new app starts on state that it did not write. Every commit that gives an app its first row reads that app's slot, and refuses the change if the slot keeps state under its name (`FormerState`). That covers
additions, imports, `--replace` and the edge's API. Other changes that share the commit go on. The rows stay as they were, so `recover` still names the app, and the operator deletes its state or keeps it.

| the same mistake elsewhere | fix |
|---|---|
| A collection dropped the deleted rows, after which `recover` named nothing. | It keeps the rows of a deleted app whose state it finds in any slot. |
| With the catalog older than the slots, a new app could come to the slot of a living one of its name. | The same refusal. |
| With the roster older too, that slot was opened with its state. | Opening it asks for `recover`. |
| A repeat of `apps delete` said that the state was gone, as an independent test of this fix showed. | It reads the slot, and asks for `recover` (`aRepeatOfTheDeletionDoesNotSayThatSuchStateIsGone`). |
| State that 0.4.0 leaves in another slot ([F213](F213-stray-row-misleads-0.4.0.md)) | The same refusal. |

| other option | why not |
|---|---|
| Order the purge again | Deleted rows beside state are also what an older catalog shows of a living successor. The purge would destroy confirmed commits. |
| Look only where the app has deleted rows | It saves the read for most additions, and misses all but the first row of the table above. |

State that a restore brings back *after* the new app was made is not found this way. `recover` finds it, unless boxes have served the restored bucket first, which is [K8](K8-unnoticed-restore.md).
Commands and edges of 0.4.0 make no such check.

**Tests.** In `MixedBackupTest`, each seen to fail without the fix: `norOneWhoComesBetweenTheRestoreAndItsRecovery`, `thatRefusalSparesTheOtherChangesOfItsCommit`, `norDoesACollectionInBetweenHideTheDeletion`,
`anAppThatAnOlderCatalogLacksGivesItsStateOnlyByNameAndAfterARecovery` and `norDoesASlotThatAnOlderRosterHasNotOpened`. The first replaces the test that was expected to fail, which took the addition to succeed.
`RivalOperatorsTest.stateThatARivalsNewAppHasCommittedIsNotTakenForAFormerOnes` fails without the second read of the catalog that precedes a refusal.

**Cost.** A commit that makes apps in slots that are already open takes one more round trip, and one read for each such slot: 8,192 at most by default. A fleet's first 8,192 apps open their slots, and cost nothing more.
