# `apps exec` missed that its call was cut off

**Found by** a failure of `ExecIT.itKeepsItsAppAwakeThroughAnUpgradeAndHoldsNoDeployUp` on a saturated machine. The test's caller waited two minutes for a cut. The nodes' logs were not kept, so that this was the cause there is an inference.

**Cause.** The JDK's WebSocket client reads the end of a connection even while no message is asked for. It then throws an `InternalError` in its own thread, and tells no listener. That is so for an instant after each ping, and for as long as `apps exec` is writing output.
The command then waited 60 s, said that its box had been silent, and exited 255.

**Fix.** After 3 s of silence the command sends a ping, and a write that fails is a cut. The test's caller does the same after 5 s, so it still passes only if the connection is closed.

**Cost.** None while the box's pings arrive.

**Test.** `ExecClientTest`.
