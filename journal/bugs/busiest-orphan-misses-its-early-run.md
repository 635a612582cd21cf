# The busiest orphan waited behind quiet ones

**Found by** an independent test of the container fleet on separate machines.

**How it showed.** An orphan with 356 requests a second got no early run, and left the start queue at 11 s.

**Cause.** Its heir's two places went to apps with 2 and 10 requests a second, which had no volume to load and were ready 0.2 s sooner.

**Fix.** A start fills the fewer of a newcomer's places, the less it is worth beside that one. [The options and their figures](../starts-on-an-heir.md#the-order-of-starts).

**Cost.** A quiet orphan may wait for a busy one's start, where it would have shared the core.

**Tests.** `EarlyRunsTest.theBusiestStartsEarlyThoughQuietOnesWereReadyFirst`, and `OrphanStartsTest.theBusiestWaitsForNoQuietOnesThatCameBeforeIt`.
