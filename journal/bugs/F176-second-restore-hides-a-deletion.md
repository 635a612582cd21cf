# F176: a second mixed restore gives a deleted app's state to its successor (open)

**Found by** the simulator, seed 1071543232 at 4b2dcbc, in a first run of 10,000 seeds from 1071540001. One other seed failed there: 1071544645 missed the 60 s, and was not traced.

**How it shows.** A restore brings back a binding from before an app was deleted, beside a catalog in which the name has a new customer. `recover` is run, and the slot is claimed. A second restore then brings back the catalog from
before that recovery, and keeps the newer binding. The next `recover` names nothing, and the new customer has the former one's state.

**Cause.** By the trace: the only sign of the deletion is a row's floor that the slot has not reached (F8). A recovery raises every generation above every floor, and records its doubt in the catalog alone.

**Left to try.** Record that doubt in the binding too.

**Test.** `aCatalogFromBeforeARecoveryDoesNotGiveADeletedAppsStateToItsSuccessor` in the protocol's `KnownGapsTest`, expected to fail.
