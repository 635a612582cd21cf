# K12: a guard without privileges can freeze late, or lose a process

**Found by** the measurements in [isolation](../isolation.md).

**How it showed.** Apps began a hundred busy sessions on one core in a lease's last seconds, and the freeze ended up to 1.3 s late. And a process that shed its mark just before the guard was killed was never found.

**Cause.** A guard that has neither `CAP_SYS_NICE` nor a cgroup shares the CPU with every busy app, and no bound on their number is in its hands. And descent, the tie that a process cannot cut, ended with the guard.

**Fix.**
- A box with real apps refuses to start in that mode, unless it is given `--allow-late-freeze`. Keeping a core free of apps was rejected: it halves a two-core box, cannot work on one core, and servers that pin their workers undo it.
- The agent adopts the guard's orphans (`Orphans`), and kills those that are in no run when it loses the guard. That also killed a program which the box's start script had left running, as an independent test showed, so the children that the agent had while its guard lived are spared.
- Found by reading: a guard that stalled as the lease ended was noticed only 3 s later. The agent freezes commands itself at a lapse (`SecondFreeze`). Under a driver, it gives the guard half a second while its freeze is due.
- A process that shed its mark was still lost if agent and guard were both killed. A root agent's apps are also in a supplementary group that stands for the box, which only `CAP_SETGID` can leave. The
  dead man's switch and the next agent kill by it. The app's own user id would not do, since a machine's agents share it.

**What is left.**
- An agent that is not root has no such tie to give, and an app under `--app-user=root` can cut it. Both take a flag that gives up keeping apps apart. A container with only some of the ids has no group to spare. Cgroups close all three. A seccomp filter cannot read the limit that a call sets, so it would forbid the mark itself. `open-bugs/K12-process-outlives-an-ordinary-users-box.cjs` shows it, and is expected to fail.
- Under a driver, a guard that stalls just as its freeze is due, with the bucket lost, makes that freeze late. With a `freeze` of 0.8 s the app ran until 1.43 s after it was due, against 0.82 s, and stopped 1.0 s before its next copy began (one run each).
  `open-bugs/K12-stalled-guard-freezes-late.cjs` shows it, and is expected to fail. No fix was built. A second more in every driver's lease would close it for one round of apps, and nearly double a short lease; with more rounds the agent must also know which the guard had frozen.

**Tests.** `LeftoversIT.itIsKilledThoughAgentAndGuardDieTogether`, `IsolationIT.boxWhoseGuardCannotOutrankItsAppsStartsOnlyIfAskedTo`, `LeftoversIT.aProcessThatShedsItsMarkAsTheGuardDiesIsKilledByTheAgent` and `theAgentFreezesTheAppsAtALapseThoughItsGuardHasStalled`, `DriverIT.aGuardThatStallsAsTheLeaseEndsIsNotWaitedFor`.

**Cost.** Such boxes need the capability, the shipped unit or the flag. A driver's box exits if its guard is silent for half a second just as the lease ends.

**Cgroups** were tried on a machine with both versions mounted, so with a build that was changed to accept that, and with no CPU controller. Ten outside scripts passed: stops, kills, hangs, prepare steps, five freezes
of busy apps (least margin 0.53 s), and 90 s of random faults with 3,920 notes checked. So did 24 of the 27 tests of `GuardIT`, `LeftoversIT` and `WakeIT`. Two of the rest wait for the state that SIGSTOP gives, and in the third the harness put two boxes in one cgroup.
