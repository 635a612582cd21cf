# F75: an outage gave 502s with any Node app

**Found by** an independent test of HTTP.

**How it showed.** After a 20 s outage, requests that had been sent just as the box lapsed got 502.

**Cause.** They were written to pooled connections after the guard had frozen the app. On the thaw Node's idle timers fired first, and closed them.

**Fix.** [One connection for each request](../one-connection-per-request.md), unless the server proves where the last exchange ended. No kept connection is used from 250 ms before the guard may freeze. A request in that moment waits in the listen queue, and is served after the thaw.

**Other options.** Shutting the gate before the freeze would also spare those few requests a 502 if the box is then sealed. It is not needed for this, and was not built.

**Test.** `FramingTest.noPromiseGetsAnAppsConnectionASecondRequest` and `ProbeTest.aKeptConnectionIsNotUsedWhenTheAppMayBeFrozen`. In the case, 0 of 3,271 requests failed in two outages.

**Cost.** See that page.
