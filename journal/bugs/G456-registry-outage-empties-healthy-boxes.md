# G456: a registry's outage had healthy boxes emptied

**Found by** an independent test of the clients, with real processes (`registry-outage-empties-healthy-boxes`). 0.6.0 has it too.

**How it showed.** One box of three restarted in the outage. The other two were called `failing`, and all 16 of their own apps got 503 for about 50 s.

**Cause.** The first box's apps failed on them for want of images, and then started at home from the copies there. That counted as proof against the two.

**Fix.** A beat says which failures were those of a fetch. They do not empty a box on which apps have started. Each such app still moves on, and the box is still the last choice for others.

**Cost.** A box that alone loses its registry, or its room for images, keeps its running apps and is not called `failing`. Its other apps move one by one, as they fail.

**The rest, in 0.7.0.** With four boxes, the restarted one was called `failing` before any app had started on it, and its six apps stayed dark with their images on its disk. Balancing also tried
two other apps there. Now no box is emptied for a fetch, a restart hands the apps to [heirs that have their images](../prepared-heirs.md), and balancing is called off if the taker cannot fetch.

**Test.** `BalancerTest.aBoxThatRunsAppsIsNotEmptiedForImagesThatItCouldNotFetch` and `norIsOneThatHasJustRestarted`, and `PreparedTakersTest.aRestartInAnOutageOfTheRegistryFailsNoRequest`.
