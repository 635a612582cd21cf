# F94: 256 idle connections shut the admin port

**Found by** an independent stress test, with a control plane's pool of 300 connections.

**Cause.** At its limit the port closed the *newcomer*, in silence, though the others were doing nothing.

**Fix.** The connection that has waited longest for a request makes room. Only if all have a request open is the newcomer closed, and that is logged. The limit is 1,024, since a burst of
new connections is idle for an instant too, and would displace itself.

**Test.** `AdminServerTest.atTheLimitAnIdleConnectionMakesRoomForAHealthCheck` fails on 0.4.0. The first case and its control pass.

**Cost.** Up to 768 more descriptors.
