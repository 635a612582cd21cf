# G610: a missed sign-up darkens an app for the ride (open)

**Found by** an independent test of the core: `missed-sign-up-darkens-an-app-for-the-ride`. 0.6.0 has it too.

**How it showed.** With `ride-out`, one edge lost the bucket 1.8 s before the others, and missed a sign-up beneath an app's wildcard. It gave 503 `stale-catalog` to 53 of 53 requests
for that app's own, unchanged hostname, and stayed ready (W5).

**Cause.** [G196](G196-sign-ups-darken-the-wildcards-app.md)'s fix noted a fence's names only if an older route had been refused in the minute before. So the first fence always held for the whole app,
which does no harm only while the edge can catch up.

**Tried, and undone.** In 8b6e3891 an owner noted every fence, and the edge served 53 of 53. But each fence then parsed the whole slot's rows, on the agent's thread.
An independent test removed 20 names a second from an app with 100,000. The box's lease lapsed twice, and a bystander failed 369 of 423 requests. That takes only plain use, and so is worse.
A box whose catalog reads hung also answered no fence.

**Left to try.** The same, with the app's row looked up by its key, and a deadline on the read. [G611](G611-edge-behind-a-whole-fence.md) would remain.

**Test.** `FencedNamesTest.soItStaysHoweverLongTheEdgeIsBehind`, expected to fail.
