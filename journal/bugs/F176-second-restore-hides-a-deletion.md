# F176: a second mixed restore gave a deleted app's state to its successor

**Found by** the simulator, seed 1071543232 at 4b2dcbc, in a first run of 10,000 seeds from 1071540001. One other seed failed there: 1071544645 missed the 60 s, and was not traced.

**How it showed.** A restore brings back a binding from before an app was deleted, beside a catalog in which the name has a new customer. `recover` is run, and the slot is claimed. A second restore then brings back the catalog from
before that recovery, and keeps the newer binding. The next `recover` names nothing, and the new customer has the former one's state.

**Cause.** By the trace: the only sign of the deletion is a row's floor that the slot has not reached (F8). A recovery raises every generation above every floor, and records its doubt in the catalog alone.

**Fix.** The rule is that whatever lifts a slot or rewrites a row must keep the evidence. Three things did not:

| what | destroyed | keeps |
|---|---|---|
| The first claim after a recovery | The generation that the restore brought back | That generation, by the recovery's floor (`PurgeHistory.recoveries`). A row that is older than the recovery is judged by it. A slot that was replaced, or opened later, counts as 0. |
| A collection | The deleted rows, from which a successor took its first floor | A new app starts at the collection's floor. A copy that spanned a deletion and a whole collection had been left open in F8. |
| A hostname that returns to its app | The floor that vouched for the app's state | The `-first-` row of [F129](F129-raised-wildcard-vouches-for-any-state.md), which belongs to the app and not to a wildcard |

The third erred on the safe side: `recover` took the hostname away. But it did so on a sound bucket too, if no box had run since.

**Options.** Recording only the doubt in the binding, as was first proposed, misses a first restore that is of one moment: there is no doubt yet to record. Doubting every app of a slot that has seen a later
recovery than the catalog needs no new field, but a report that names every app tells the operator nothing. A birth number in each row would be exact, and needs a new format.

**Tests.** In `MixedBackupTest`, each of which fails without its fix: `norWhenASecondRestoreBringsBackTheCatalogFromBeforeARecovery`, `norWhenTheFirstRestoreWasOfOneMoment`, `anOldCatalogDoesNotVouchForASlotThatHasLostItsDeletions`,
`norOneWhoWasGivenItsNameAndSlotAfterACollection`, `anAppKeepsItsOnlyHostnameThoughThatCameBackDuringTheCopy` and `orWhileNoBoxRan`.

**Cost.** About 70 bytes in each binding after a recovery; one read of a binding for a new app, once there has been a collection; and one row for an app whose first hostname has returned. None was timed.
A catalog from before a recovery vouches for no state in a slot that the recovery replaced. A box of 0.4.0 drops the new field, and its slots are then judged as before.

An independent test found two more gaps: [F215](F215-state-without-rows-is-not-named.md) and [F216](F216-collection-drops-the-vouching-floor.md).
