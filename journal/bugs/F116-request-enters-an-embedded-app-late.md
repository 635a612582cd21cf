# F116: a request entered an embedded app 12 s after another box had taken it over

**Found by** an independent test of the library, with busy handlers and a lost bucket.

**Cause.** The gate was asked before the hop to the app's loopback server. The request then waited for a virtual thread for as long as others held the carriers.

**Fix.** The handler's own thread asks again, and waits while the lease has lapsed. The end of the run interrupts that wait.

**Test.** `EmbeddedAppsTest.aRequestThatWasAdmittedEntersItsHandlerOnlyWhileTheLeaseRuns` fails without the fix. The first case and its control pass.

**Cost.** One more look at the clock for each request.
