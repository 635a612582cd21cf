# F172: one wake in a short outage freezes all of a driver's apps (open)

**Found by** an independent test of the fix for [F145](F145-short-outage-freezes-a-drivers-apps.md).

**How it shows.** The bucket is away for 4.5 s, and the 17th app of a two-core box wakes meanwhile. All are frozen, and requests wait for up to 2 s. None failed.

**Cause.** That app begins a new round, which brings the freeze forward in a lease that cannot grow. `GuardedApps.couldFreezeOneMore` lets it start as long as the freeze would still fit.

**Left to try.** Have such a start wait for a beat that states the longer lease.

**Test.** `open-bugs/F172-wake-in-a-short-outage-freezes-every-app.cjs`, expected to fail.
