# F171: a driver's box gives requests to apps that it has frozen

**Found by** an independent test of the drivers' fixes.

**How it shows.** A box with 96 apps on two cores loses the bucket. About 6 s of its traffic gets 502, which no client may retry, though no app has read it. Under `--app-command` it is 0.1 s.

**Cause.** The guard freezes the apps by the time to freeze before the lease ends, and the agent admits requests until the end.

**Fix.** The guard tells the agent when it freezes, and for the apps the lapse begins then. Requests go back to the edge as `lease-lapsed`, and the clocks for starts and hangs stand still, which they had not.
With 48 apps, none of 844 requests failed.

**Test.** `DriverIT.aRequestThatComesWhileTheAppsAreFrozenAndTheLeaseStillRunsWaitsForTheHeir`.

**Cost.** Streams close at the freeze, even if the lease is then renewed in time.
