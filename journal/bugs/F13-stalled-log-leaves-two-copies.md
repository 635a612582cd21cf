# F13: a stalled or closed log left two copies running

**Found by** an independent test of the operator's everyday mishaps.

**How it showed.** A driver wrote one line to standard error at each call. When the log's reader stalled, `freeze` and `kill` hung; when Ctrl-C ended it, they died of SIGPIPE. The old copy ran
beside the new one for as long as anybody watched, and the box exited 0.

**Cause.** The driver inherited the box's own standard error. So did the health command and the prepare step.

**Fix.** They write to a pipe that the box always drains into its own log, which drops what is not read in time (`Program.log`). `start` has a pipe to itself, since the app may inherit it, and a chatty app
must not hold up a freeze. The JDK's own pipes would not do: it closes them when the call exits, and the app would then die of SIGPIPE. Hence `Pipe`. A call whose guard dies can still get SIGPIPE, but then the
agent and the dead man's switch call again. A drain that does not finish exits 1.

**Test.** `DriverIT.aDriverThatTalksStopsItsAppThoughTheBoxsLogIsStalledOrClosed`. Both cases and their controls pass. No test covers the exit code, which takes 148 s to reach.

**Cost.** What a driver's app prints is limited to 1,000 lines a second, as a command's is, and takes one thread in the guard.
