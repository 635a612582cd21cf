# F185: an app's `PATH` chose the tools that the guard ran as root

**Found by** an independent test of apps and drivers.

**How it showed.** With `--app-env PATH=` a virtualenv's folder, no app started. With a user's folder first, that user's `nice` ran as root at every wake.

**Cause.** The chain of tools that starts an app had the app's environment from its first link.

**Fix.** The tools get the guard's `PATH` alone. The app's variables travel under other names, and a last shell restores them after the change of user (`LateEnvironment`). Absolute paths would have left `LD_PRELOAD`, and `env NAME=VALUE` would show the token in `ps`.

**Test.** `GuardedCommandTest.appGetsItsVariablesAndNoOthersAndItsPathChoosesNoToolOfTheGuards`.

**Cost.** One more shell in each start; not measured.
