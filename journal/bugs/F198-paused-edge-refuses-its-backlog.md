# F198: an edge that had been paused refused the requests that had queued

**Found by** an independent test of the core.

**How it showed.** After a pause of 15 s, up to 128 of about 150 reads got 503 `box-silent`, though the box was sound and its word was milliseconds away.

**Cause.** The last lease that the edge knew of had ended over 5 s ago, so it took the box for dead. It had not been running to hear of a later one.

**Fix.** An edge whose tick is 1.2 s late has heard nobody, and holds requests as it does after an outage, for 6 s (`Router`). Requests check that themselves, since they may run before the tick does.

**Test.** `SilentBoxTest.anEdgeThatWasPausedTakesNoBoxForSilent`.

**Cost.** After such a pause, requests for a box that is dead, and still in the roster, wait up to 6 s before they are refused.
