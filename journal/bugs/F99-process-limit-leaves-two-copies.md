# F99: at the process limit neither last resort killed the apps

**Found by** an independent test of apps under an agent that is not root.

**How it showed.** An app had used up its user's processes, and the guard was killed, alone or with its agent. A neighbour's worker ran on two boxes for all 20 s watched.

**Cause.** The agent waited for the guard's death on a new thread. The dead man's switch needed `grep`, `sort` and `cut`.

**Fix.** The reserve of [F98](F98-process-limit-stops-the-drivers-freeze.md) leaves room for both. For limits that have no reserve, the agent polls instead, and a switch that cannot fork does its work with the shell's built-in commands.

**Tests.** `ProcessLimitIT.theAgentKillsTheAppsOfADeadGuardWithoutANewThread` and `theSwitchKillsTheAppsWithoutAFork`. Both forms of the case pass.

**Cost.** None in ordinary use.
