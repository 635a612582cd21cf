# F258: the apps' `PATH` chose the tools of a driver's switch

**Found by** reading, in an independent test of the fix of F185.

**How it showed.** With `--app-env PATH=` a user's folder first, that user's `timeout` or `sleep` ran as the guard's user once agent and guard were killed.

**Cause.** The switch has the driver's environment, and had that `PATH` before its own.

**Fix.** The guard finds both tools by its own `PATH`, and names them to the switch. The driver gets exactly the `PATH` that the guard's own calls give it.

**Test.** `DriverIT.theAppsPathChoosesNoToolOfTheSwitchs`, seen to fail without the fix.

**Cost.** None.
