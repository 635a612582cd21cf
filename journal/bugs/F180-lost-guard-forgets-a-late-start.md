# F180: a guard's death during a driver's `start` let two copies run

**Found by** an independent test of apps and drivers.

**How it showed.** The guard was killed while a daemon was starting four apps. The agent sealed the box 0.25 s later, the daemon finished, and all four ran beside their heirs for up to 1.25 s.

**Cause.** Only the guard knew that a start was under way, and that the app must stay unlisted for 2 s. A new guard's search for leftovers likewise trusted one empty listing.

**Fix.** The agent waits those 2 s for each run that was never reported started. A new guard lists until it is 2 s old. In the same run no app had two copies.

**Tests.** `DriverIT.aStartThatADaemonFinishesAfterTheGuardHasDiedIsEndedBeforeTheSeal` and `GuardedDriverTest.leftoverThatADaemonStartsAfterTheFirstListingIsKilledToo`.

**Cost.** Such a seal comes 2 s later, and a driver's box starts no app in its guard's first 2 s.
