# F164: in an outage, requests for unknown names were refused at once

**Found by** the audit's `requests_are_held_in_full`: 868 of 19,760 requests, seed 722618. It was never released.

**How it showed.** From 3 s into an outage of the whole bucket, every edge answered a name that it did not know with 503 `stale-catalog` in a few
milliseconds. The docs give that reason only after the whole hold, or from an edge that is cut off alone. A name that had been added just before an outage of
5 s failed, though no reader is to notice one.

**Cause.** The fix for [F43](F43-isolated-edge-stays-ready.md) stopped edges from saying 404 on an old catalog, and refused instead.

**Fix.** Such a request waits for the next read of the catalog, unless boxes have shown for 15 s that they reach the bucket. Anybody can make names up, so all unknown names
share the places of one app. With no account of their own they could have taken every place.

**The first fix** refused at once on any unready edge. The audit's next run found 121 more: an edge that was paused for 23 s in the middle of a read takes
itself to be isolated for 0.1 s as it wakes, and refused all that had waited. `anEdgeThatWasPausedInTheMiddleOfAReadRefusesNoNameForThat` fails on that fix.

**Tests.** In `EdgeWithoutBucketTest`: `aRequestForAnUnknownNameWaitsOutAShortOutage`, `aFloodOfUnknownNamesInAnOutageLeavesRoomForKnownOnes` and
`anEdgeThatWakesFromAPauseCallsNoNameUnknownBeforeItHasRead`. All three fail without the fix.

**Cost.** In an outage a flood of unknown names can take 3/8 of an edge's places for held requests. It took none before. An edge that truly hears nobody holds them before it refuses. Not measured on real processes.
