# K12: a guard without privileges can freeze late, or lose a process

**Found by** the measurements in [isolation](../isolation.md).

**How it showed.** Apps began a hundred busy sessions on one core in a lease's last seconds, and the freeze ended up to 1.3 s late. And a process that shed its mark just before the guard was killed was never found.

**Cause.** A guard that has neither `CAP_SYS_NICE` nor a cgroup shares the CPU with every busy app, and no bound on their number is in its hands. And descent, the tie that a process cannot cut, ended with the guard.

**Fix.**
- A box with real apps refuses to start in that mode, unless it is given `--allow-late-freeze`. Keeping a core free of apps was rejected: it halves a two-core box, cannot work on one core, and servers that pin their workers undo it.
- The agent adopts the guard's orphans (`Orphans`), and kills those that are in no run when it loses the guard. That also killed a program which the box's start script had left running, as an independent test showed, so the children that the agent had while its guard lived are spared.
- Found by reading: a guard that stalled as the lease ended was noticed only 3 s later. The agent freezes commands itself at a lapse (`SecondFreeze`). Under a driver, it gives the guard half a second while its freeze is due.

**What is left.** Without cgroups, a process that sheds its mark is lost if agent and guard are then both killed before the next patrol: no tie to it remains. Under a driver, a guard that stalls in the second before its freeze is due, just as the bucket is lost, makes that freeze up to a second late.
Closing that would take a second off every such box's lease.

**Tests.** `IsolationIT.boxWhoseGuardCannotOutrankItsAppsStartsOnlyIfAskedTo`, `LeftoversIT.aProcessThatShedsItsMarkAsTheGuardDiesIsKilledByTheAgent` and `theAgentFreezesTheAppsAtALapseThoughItsGuardHasStalled`, `DriverIT.aGuardThatStallsAsTheLeaseEndsIsNotWaitedFor`.

**Cost.** Such boxes need the capability, the shipped unit or the flag. A driver's box exits if its guard is silent for half a second just as the lease ends.
