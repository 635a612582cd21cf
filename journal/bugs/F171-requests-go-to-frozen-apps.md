# F171: a driver's box gives requests to apps that it has frozen (open)

**Found by** an independent test of the drivers' fixes.

**How it shows.** A box with 96 apps on two cores loses the bucket. About 6 s of its traffic gets 502, which no client may retry, though no app has read it. Under `--app-command` it is 0.1 s.

**Cause.** The guard freezes the apps by the time to freeze before the lease ends, and the agent admits requests until the end.

**Left to try.** Turn requests away as `lease-lapsed` once less than that time is left. `OnDemandApp.serve` already works it out.

**Test.** `open-bugs/F171-requests-are-given-to-a-drivers-frozen-apps.cjs`, expected to fail.
