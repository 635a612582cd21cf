# K31: a planned move of a hot app failed requests

**Found by** [the drills](../isolation.md).

**How it showed.** With `--max-held 400`, moving an app that got 200 requests a second refused 261 of them.

**Cause.** They counted against one app's 3/8 of `--max-held`, a bound meant for dead boxes.

**Fix.** A request that waits for a planned move is bounded as one under way is, by its app's share of the connections. Memory is budgeted by connection, so it stays bounded.

**Test.** `HeldRequestsTest.aPlannedMoveNeedsNoPlaceAndTakesNone`. In the case, 0 of 2,187 failed.

**Cost.** `held_requests` can exceed `--max-held`. A move that needs over 4/7 of `--max-connections` still refuses the excess, as a slow reply of that length would.
