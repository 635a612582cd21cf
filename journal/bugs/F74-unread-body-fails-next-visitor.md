# F74: an unread upload failed the next visitor

**Found by** an independent test of HTTP.

**How it showed.** A Node app turned an upload down half read. The next visitor waited 6 s for a 502.

**Cause.** The app had promised `Keep-Alive`, so the box reused a connection on which the app had stopped reading.

**Fix.** [One connection for each request](../one-connection-per-request.md), unless the server proves where the last exchange ended.

**Test.** `FramingTest.noPromiseGetsAnAppsConnectionASecondRequest`. In the case, 0 of 10 failed.

**Cost.** See that page.
