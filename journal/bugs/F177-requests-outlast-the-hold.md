# F177: requests waited 30 to 50 s, where the hold is 25 s

**Found by** two independent tests of the core, in their records of load under random faults. Neither traced it.

**How it showed.** 503 `bucket-away` after 30 to 48 s, and in a ride-out 503 `overloaded` after 48 to 50 s.

**Cause.** An edge counted `--hold-timeout` from when it first held a request, but a box held requests too, on clocks of its own.

| the request waited at its box | until | refused after: before | with the fix |
|---|---|---|---|
| for its app's start, which waits until the last run's commit is settled | the lease of 15 s lapsed | 35.6 s | 25.0 s |
| the same, in a ride-out, where nothing lapses | the 45 s of the queue of starts | 45.0 s | 25.4 s |
| behind a long poll, in a drain that an outage interrupts | the lapse, or 20 s | 31.7 s | 25.1 s |

Each figure is one run on real processes. The independent tests' app committed on SIGTERM and slept after 3 s, so the first two rows were common in their runs.

**Fix.** One clock, the edge's, which starts as the request arrives (`RoutedRequest`). A box gives a request back after half a second of waiting for a handover or for a commit, and the edge sends it again.
So the last try can end half a second after the timeout. Any longer time at a box is left out, unless the edge found the box silent, since it was no wait for the fleet: the app was starting,
or had a read which `retry-reads` then takes to the heir.

**The first version (9b601d0) failed requests,** as an independent test of it showed:

| | cause | fix |
|---|---|---|
| With 30 s polls and `--drain-timeout 35s`, as the manual advises, a move failed 20 of 55 | The wait behind a poll counted, and 0.4.0 had allowed 45 s. | A box whose drain is longer than the default keeps such requests, 20 s at a time, so that the wait is left out. |
| A long poll was not retried, and a slow start had no hold left, if the request had ever been held | Time was left out only before the first hold, and of a wake only for a move. | It is left out at each return, for any reason. |

**Weighed.** The edge could send the time that is left, and the box answer with how much of its wait was a wake. That is two new fields, which nodes of 0.4.0 would not send. Giving the request back needs none:
an edge of 0.4.0 knows both reasons.

**Tests.** `timeThatARequestSpentAtASilentBoxCountsAsHeld` and the three after it in `ProxyTest`; `OneSidedOutageTest.aPauseOfTheirBoxCountsTowardsTheirWait`; `QuietMomentTest.aHandoverThatDragsOnLeavesTheWaitingToTheEdge`;
`OnDemandAppTest.aRequestWaitsAtItsEdgeWhileTheLastRunsCommitIsUnsettled`.

**Cost.** Requests that a longer wait would have saved are refused at 25 s.
A request that a move holds crosses to its box up to twice a second, and may go on 0.25 s later than it did. With 100 uploads of 50 KB arriving each second, edge and box used two to three times the CPU of 0.4.0 meanwhile.

**What still takes longer.** Under load with 84 random faults, 2 of about 7,200 requests were refused after over 26.5 s: 27.7 and 33.7 s. The first was [an app's 3 s to stop](F229-wait-for-a-stopping-run-was-not-counted.md), and the second came as a box woke from a pause of 10 s.
A request that it has sent to a box which then pauses cannot be taken back, and its refusal comes when the box runs again.
