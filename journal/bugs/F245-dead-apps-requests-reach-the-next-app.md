# F245: a dead app's requests went to the next holder of its port

**Found by** an independent test of apps and drivers.

**How it showed.** A busy app with a full listen queue was killed, or hung, on a box that had used up `--app-ports`. Up to 19 of its 26 POSTs were read and answered by another customer's app, in up to 8 rounds of 8. With ports to spare, any program that took the port got them.

**Cause.** The box checked who listens when it handed a request over, and not when the connection was made. A dial into a full queue times out after up to 400 ms and is made again, so the requests that waited never met the refusal that would have given them back.

**Fix.** Each new connection is used only if, after it was made, the run still exists and the socket that was confirmed for it still listens (`Upstream.verifyConnection`). Otherwise the requests wait for the next run, as after a refusal.
That holds for commands and for a driver's app at `$PORT`, though for one that lives on only since [F265](F265-drivers-app-loses-its-port.md). The library's apps get the first half.

Giving the requests back when the run is gone would not have been enough: the port is free before that is confirmed, and an app can close it and live on.

**Test.** `LeftoversIT.norOneThatWasWaitingForAConnectionToIt`, for an app that dies and for one that lives on, seen to fail without the fix. The tester's script passes with a killed app and with a stranger.

**Cost.** One more question to the kernel for each new connection, the same as each request already asks. It was not timed.
