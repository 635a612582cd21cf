# F172: one wake in a short outage freezes all of a driver's apps

**Found by** an independent test of the fix for [F145](F145-short-outage-freezes-a-drivers-apps.md).

**How it shows.** The bucket is away for 4.5 s, and the 17th app of a two-core box wakes meanwhile. All are frozen, and requests wait for up to 2 s. None failed.

**Cause.** That app begins a new round, which brings the freeze forward in a lease that cannot grow. `GuardedApps.couldFreezeOneMore` lets it start as long as the freeze would still fit.

**Fix.** The guard asks for a lease with room for one app more than it has, so a single wake needs no longer one. A further start that begins a round waits until a beat with that room has been stored. In the same run nothing was frozen, and the 17th app got 200.

**Test.** `GuardedAppsTest.startThatBringsTheFreezeForwardWaitsForABeatWithRoomWhichIsAskedForInAdvance`.

**Seen to fail** in an independent review. With the wait for room taken out, the second app started at once. With room asked for only the apps that there are, the first had to wait for a beat.

**Cost.** A box whose last round is just full fails over about 1.4 s later. In a burst of wakes each round can wait for a beat.
