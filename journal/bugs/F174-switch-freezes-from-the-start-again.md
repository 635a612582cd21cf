# F174: the dead man's switch began a freeze again from the first app, and two copies ran

**Found by** an independent test of the drivers' fixes.

**How it showed.** A two-core box with 128 apps and a slow driver lost the bucket, and its agent and guard were killed when three quarters were frozen. 37 and 34 apps ran on two boxes, for up to 3.3 s.

**Cause.** The switch went through the apps in the guard's order, so those that still ran came last. The lease has room for one pass and a round.

**Fix.** It goes in the opposite order. Telling it of each freeze would do too, at a message for each.

**Test.** `DriverIT.theSwitchFreezesFirstWhatTheGuardWouldHaveReachedLast` fails without the fix. The first case passed twice, with 2.7 s to spare.

**Cost.** None.
