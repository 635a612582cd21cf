# F162: a failed background task in uvicorn failed other visitors' requests

**Found by** an independent test of the fix of [F146](F146-busy-uvicorn-app-starves.md).

**How it showed.** 19 tasks that raised gave 11 and 13 bystanders a 502, of about 3,200. And a Node front that passed `Server: uvicorn` on was reused with no probe.

**Cause.** uvicorn closes unannounced when an app raises after a whole reply, and its connections were reused whenever it was busy.

**Fix.** They are reused only while the app lags, as Node's are; such an app has the gap of [F131](F131-node-app-closes-kept-connections.md). A reply with a `Connection` header, which Node always adds, does not count as uvicorn's. Both scripts pass, and so does F146's.

**Tests.** `ProbeTest.aUvicornThatAcceptsInTimeGetsNoSecondRequestOnAConnection` and `butItDoesAfterAnErrorOrAReplyWithNoBodyOrBehindAFront`.

**Cost.** A busy uvicorn app that sends `Keep-Alive` sees the probes that measure its lag.

**Without the fix,** as an independent review ran it. Both tests time out, since the connection is kept: in the first with no lag, in the second behind a front with no probe.
