# G610: a missed sign-up darkens an app for the ride

**Found by** an independent test of the core: `missed-sign-up-darkens-an-app-for-the-ride`. 0.6.0 has it too.

**How it showed.** With `ride-out`, one edge lost the bucket 1.8 s before the others, and missed a sign-up beneath an app's wildcard. It gave 503 `stale-catalog` to 53 of 53 requests
for that app's own, unchanged hostname, and stayed ready (W5).

**Cause.** [G196](G196-sign-ups-darken-the-wildcards-app.md)'s fix noted a fence's names only if an older route had been refused in the minute before. So the first fence always held for the whole app,
which does no harm only while the edge can catch up.

**Fix.** An owner notes every fence. Notes start from the fence that has been carried out, and an order that still waits bars its own names. A fence with too many names to list is noted from the catalog.
Any other fencing order, or a catalog that is damaged, stores its version as the base, so that no later note can admit routes from before it.
`hostnames.pml` is unchanged: it already had every owner refuse as little as this.

**Cost.** Each fence waits for one read of the slot's part of the catalog, which fences that come together share. Notes are kept only for apps with an order or a fence of their own in the binding,
usually at most 16 for a slot, with up to 1,024 names each.

**What stays open** is in [G611](G611-edge-behind-a-whole-fence.md).

**Test.** `FencedNamesTest`, whose set-up no longer has an older route refused first. Six of its tests fail without the fix.
