# K50: a wrong bit on an edge's disk starts a second copy

**Found by** an independent tester, with real processes.

**How it showed.** One bit of an app's slot flipped in `routes/catalog.json`, and the edge started without the bucket. Two boxes ran the app and both confirmed commits, even after the bucket was back.

**Cause.** Pages and the ledger had digests, but the two heads had none. The edge also kept its saved view if the bucket's head had the same version.

**Fix.** Both files end in a SHA-256, and an edge waits for the bucket if one is wrong. A view is kept only if its head also names the same writes.

**Tests.** `RouteFilesTest`, `CatalogFollowerTest.aSavedViewGivesWayToAnotherOfTheSameVersion`.

## The box checks too

A route can also go wrong in an edge's memory, and a box took the edge's word for an app's slot. Checking every request against the catalog would
[cost too much](../trusting-a-proxy.md).

**Fix.** A second copy starts only where the slot holds neither state nor a definition for the app. Before such a start, the box reads the slot's page of
the catalog, and refuses an app that is not on it. It remembers those that are.

At first the edge's word still stood if that read took over a second, in a ride, and for an app that had since left the slot. Now it never does. What the box remembers holds only until the app's next fence,
and an app whose move has stopped it here is refused even while its old state remains. With `ride-out`, a box reads its slots' apps ahead, and follows the head's log when edges tell of a change (`MembersUpkeep`).

**Cost.** The first such wake in a slot, and the first of each newer app, wait for the read however long it takes. Not measured. With `ride-out`, each box reads the head once a roster poll while the catalog changes.
An app with neither state nor a definition that came to its box in the seconds before an outage [stays dark for the ride](K33-gaps-in-a-ride-out.md).

**Tests.** `WrongRouteTest`. `KnownGapsTest.anAppThatIsAddedAsAnOutageBeginsWakesInTheRide` shows that cost, and is expected to fail.

**Since 0.7.0** [a route proves its slot](../only-the-claim.md), and only one with no proof costs this read. The gap in a ride is closed, and its test is in `WrongRouteTest`.
