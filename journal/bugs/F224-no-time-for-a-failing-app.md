# F224: `hosts show` did not say since when a failing app was dark

**Found by** an independent check of the promises, in 3 of 3 runs.

**How it showed.** It gave `dark: true` and the reason, but `dark_since` was null. So it was for an owner that edges cannot reach or that has just restarted, and for a move that is stuck.

**Cause.** The bucket held no time for these.

**Fix.** Each is stored only while there is trouble, but for the moves' dates, and in a write that is made anyway.

| dark because | since | stored in |
|---|---|---|
| The app fails | The first request that it did not answer on its present box | The age, last in its entry in the beat |
| Edges cannot reach its owner | The first of them began to fail it | An age in seconds for each box in an edge's report |
| Its move is stuck | The commit that began the move | The head, for the last 64 versions that began one |
| Its owner has restarted | The new incarnation began | The beat had that. |

On real processes the first three were right to within 0.6 s, and 0.4.0's `hosts show` read the same bucket as before.

A node of 0.4.0 writes none of these and drops the last two, so the time can be null during an upgrade. An edge states its own again within 4 s. `recover` drops the moves' dates.
An app that has been tried on other boxes is dated on the last: an earlier date would have to travel in the binding, which was not worth a change there.

**Tests.** In `FleetReportsTest`: `aFailingAppIsDarkForAsLongAsItsBoxSays`, `aStuckMoveKeepsItsDateThroughLaterChanges` and `aBoxThatBeatsButThatNoEdgeReachesIsNotCalledHealthy`.
`OnDemandAppTest.aFailingAppIsDatedFromTheFirstRequestThatItDidNotAnswer`. A restarted owner has none.

**Cost.** No request more, and no byte in a sound box's beat. The head grows by up to 1.5 kB once hostnames have been moved.

## A date of 1953

An independent test of this fix got `Dark since 1953-12-13` in two ways: an app crashed twice during a slow download, or was restarted while a request waited for room. An answer or a restart cleared the date though its cause
stayed, and the fallback was the time of a stop that had never been. The date is now cleared only once there is no trouble and no request waits. `OnDemandAppTest.aRestartLeavesTheDateOfARequestThatStillWaitsForRoom` fails without that.
