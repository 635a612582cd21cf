# G611: an edge that is behind a whole fence refuses unchanged names for the ride (open)

**Found by** reading the fix of [G610](G610-missed-sign-up-darkens-an-app.md). The last form below was shown in a test cluster, and none with real processes.

**Cause.** Only the owner that carried out a fence knows its names, and only 1,024 of them. A new owner or agent refuses all of that app's older routes.
Beyond 16 apps, fences fold into one for the whole slot. An edge that missed those changes cannot catch up in an outage, and `Staleness` keeps it ready, since no box reaches the bucket either.

**Not tried.** Names in the binding would end the first form, and change its format. An edge could turn unready when a box knows a newer catalog. But all edges may have missed the same change,
and one sign-up would then take the whole fleet out of its balancer. So it would have to know that enough other edges are current.

**Test.** `FencedNamesTest.anUnchangedNameIsServedHoweverManyChangesTheEdgeHasMissed`, expected to fail.
