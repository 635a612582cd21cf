# A moved app's start starved among busy apps (fixed)

**Found by** trials of overload on 0.7.0. After a drain onto a busy box, a start of 4 s got 4% of the core and took 48 s. Its visitors waited meanwhile.

**The cause.** Every start but an orphan's weighed a fifth of one app, however many apps were busy.

**The fix.** Such a start now has the weight that an orphan's would have, up to that of one app. Beside four apps that compute, a start of 2 s takes 6.6 s, where it took 23.9.
[The design's page](../giving-the-core-back.md#the-weights) has the other weights.

**The cost.** On a full core, up to a fifth goes to a start while it lasts, or half beside one app that computes for no request.

**The test** is `CpuSharesTest.aStartThatIsWaitedForKeepsItsShareAmongBusyApps`.
