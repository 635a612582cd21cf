# A fetch outlived its app

**Found by** an independent test of images and networks (`fetch-outlives-its-app`).

**How it showed.** 90 s after its app was deleted, suspended or given another image, a slow download still went on.

**Cause.** The guard ends a fetch once no preparation awaits it, but the agent never ended a preparation.

**Fix.** The agent kills the preparation of a start that leaves the queue, or whose version changes. A start leaves it when its app is suspended, or is no longer on the box, though not when its visitors give up. The fetch for a deploy ends when its app is gone, and that for a set image also when another is set. A fetch for an app that the box expects to inherit still runs to its end.

**Cost.** An app that moves away and comes back must take up its download again.

**Test.** `UnwantedFetchTest`.
