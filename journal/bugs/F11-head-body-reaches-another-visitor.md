# F11: a HEAD's body reached another visitor

**Found by** an independent test of HTTP.

**How it showed.** A busy Python app answered HEAD with a body, and 4 to 11% of its visitors got another's page.

**Cause.** While the app's listen queue was full the box reused its connections. The body arrived after the next request had been sent, and was read as its reply.

**Fix.** [One connection for each request](../one-connection-per-request.md), unless the server proves where the last exchange ended.

**Test.** `FramingTest.noPromiseGetsAnAppsConnectionASecondRequest`. In the case, 0 of 7,890 visitors got a wrong reply or failed.

**Cost.** See that page.
