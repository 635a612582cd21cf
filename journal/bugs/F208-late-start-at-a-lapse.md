# F208: a start that a daemon finished after the freeze ran beside its heir

**Found by** an independent test of the fix for [F180](F180-lost-guard-forgets-a-late-start.md).

**How it showed.** A box lost the bucket while an app was starting, and the daemon finished 1.5 s after the call was killed. With a `list` of 3 s, two copies ran for 2.5 s.

**Cause.** The app was frozen and killed before it existed, and then only once a listing had named it. And the 2 s in which it may appear were all that the lease had.

**Fix.** It is frozen again when those 2 s are over, with no listing, and a `kill` that is in the way is ended. A driver's lease has 3 s at least for freezing.
By arithmetic that covers a round of such starts under a driver that takes its whole second for each call, and more under a quicker one.

Cutting starts before the freeze is due would have cost no lease, but a short lease never has 2 s to spare, so no app could start.

**Tests.** `GuardedDriverTest.thatAppIsFrozenAgainOnceItMayHaveAppearedThoughNeitherKillNorListReturns` and `freezeBeginsEarlyEnoughForALateStartOrForTheSwitchToTakeItOver`.

**Seen to fail** in an independent review. With no second freeze after 2 s, and also with the `kill` left to run, the app was frozen again only after the hung `kill` had run for 8 s. With 2 s of the lease for freezing, no freeze had begun 2.7 s before its end.

**Cost.** With under a round of apps, a driver's box fails over one second later still, and its least short lease is 3.75 s.
