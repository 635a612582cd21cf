# K31: a planned move of a hot app failed requests

**Found by** [the drills](../isolation.md).

**How it showed.** With `--max-held 400`, moving an app that got 200 requests a second refused 261 of them.

**Cause.** They counted against one app's 3/8 of `--max-held`, a bound meant for dead boxes.

**Fix.** A request that waits for a planned move is bounded as one under way is, by its app's share of the connections. Memory is budgeted by connection, so it stays bounded.

**Test.** `HeldRequestsTest.aPlannedMoveNeedsNoPlaceAndTakesNone`. In the case, 0 of 2,187 failed.

**Cost.** `held_requests` can exceed `--max-held`. A move that needs over 4/7 of `--max-connections` still refuses the excess, as a slow reply of that length would.

## The box's own limit

**Found by** an independent test of the fix for [F177](F177-requests-outlast-the-hold.md). An app that answered 300 requests a second was moved while one like them took 9.5 s, and a quarter got 503 `overloaded`. 0.4.0 does the same.

**Cause.** The held requests filled the app's share of the box's `--max-requests`, and an edge took that refusal as final.

**Fix.** While a slot waits for its quiet moment, a box with no room says `moving`. A request that has waited for a move takes its turn at a full box, within `--hold-timeout`, since all that were held reach the heir at once.
That alone left 885 of 6,180 failing, which had arrived behind them. So for 10 s the app's new requests take turns too.

**Tests.** `QuietMomentTest.aRequestThatFindsNoPlaceDuringAMoveWaitsAtItsEdge` and `ProxyTest.onlyRequestsThatAMoveHeldTakeTurnsAtAFullBox`.

**Cost.** An app that really is overloaded sheds its load later while it is moved.
