# G196: sign-ups darken the wildcard's app

**Found by** an independent test of the core: `sign-ups-darken-the-wildcards-app`.

**How it showed.** With 10 sign-ups a second beneath a wildcard, 100 of 100 visitors of its app got 503 `stale-catalog` through an edge 500 ms from the bucket.

**Cause.** Each sign-up raises the fence of the whole app, and the owner refused every older route, whatever its hostname. That edge was never fresh enough.

**Fix.** Once an owner has refused such a route, it remembers which names that app's further fences are for (`FencedNames`), and admits older routes for the others.
It forgets them at any other fencing order, at a fence with no names, or if it cannot read the catalog. A new owner or agent knows none. The whole fence then holds, as before.

The first plan was to remember only the names in the orders. That is unsafe: an order that is lost with a binding counts as done once a later one has raised the fence, though no owner saw it.
So before it answers a fence the owner reads the catalog, and notes every name that is leaving the app. `hostnames.pml` breaks `WITHOUT_NOTING_ALL_THAT_LEAVE`.

**Cost.** One read of the catalog for each fence of an app that had a route from before its fence in the last minute, and up to 1,024 names in memory for it.

A lookup passes no gate, and has [its own fix](G341-lookup-chases-new-fences.md).

**Test.** `FencedNamesTest`.
