# F227: a hostname that is added between a mixed restore and `recover` gets a deleted app's state (open)

**Found by** the simulator's campaign, seed 1072100034 at b0e9a03.

**How it shows.** An app is deleted while its slot has no owner, so the purge is only an order on the binding. A restore brings back the binding from before that order, and leaves the catalog.
Nobody notices, a box claims the slot, and `hosts add` gives the hostname, with no app named, to a new customer. `recover` then keeps the former app's state, and the new app is served with it.

**Cause**, by the trace. The addition replaces the deleted row, and trusts that the purge was done. `recover` tells older state by a binding whose generation has not passed the row's floor,
but the claims since the restore have raised it. Without those claims the test passes, and so it does without the restore.

**Tried.** No fix. It was found too late.

**Left to try.** Have an addition that replaces a deleted row order that purge again, unless the binding shows it done.

**Test.** `aHostnameThatIsAddedBetweenARestoreAndItsRecoveryGetsNoDeletedAppsState` in the operator's `KnownGapsTest`, expected to fail.
