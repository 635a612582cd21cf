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
- That left apps with no such group: those of an agent that is not root, under `--app-user=root`, or in a container with few ids. They run under a seccomp filter (`MarkLock`) that makes a change of the limit do nothing.
  A filter had been ruled out, since it cannot read the limit and so would forbid the mark itself. But the guard can mark the first process from outside while that waits, with a key in an argument that the kernel ignores.
  The call pretends to succeed, so that an app which sets all its limits still starts. A box whose kernel has no filters refuses, unless it has `--allow-late-freeze`. Only x86-64 was run.
- Under a driver, a guard that stalled just as its freeze was due made that freeze late: the app ran until 1.43 s after it was due, in a lease that had 1 s. Every driver's lease has a second for the switch to take over, and the agent finds
  a stall within 0.63 s. That is enough for any number of rounds: at T seconds into a freeze, floor(T) rounds are done, and the switch begins at the other end. Several rounds had that second already, for thaws, which [have their own rule](F188-thaw-delays-the-next-freeze.md).
  In the same run the app stops 1.44 s into the 2 s, and 1.7 s before its next copy.
- Found by reading: the agent, or the next guard, called the driver while the switch did, which is more at once than a driver has to be quick for. They wait for the switch's first pass.

**Tests.** `LeftoversIT.andAlsoIfItsAppCanBeHeldByNoGroup`, `GuardedDriverTest.freezeBeginsEarlyEnoughForALateStartOrForTheSwitchToTakeItOver`, `DriverIT.theAgentMakesNoCallWhileTheSwitchIsFreezing`,
`LeftoversIT.itIsKilledThoughAgentAndGuardDieTogether`, `IsolationIT.boxWhoseGuardCannotOutrankItsAppsStartsOnlyIfAskedTo`, `LeftoversIT.aProcessThatShedsItsMarkAsTheGuardDiesIsKilledByTheAgent` and `theAgentFreezesTheAppsAtALapseThoughItsGuardHasStalled`, `DriverIT.aGuardThatStallsAsTheLeaseEndsIsNotWaitedFor`.

**Seen to fail** in an independent review. With the switch's second taken out of the lease, no freeze had begun 2.7 s before the lease's end, and the `GuardedDriverTest` above failed.
The outside script's limit went from 1.1 s to 2.1 s after the freeze is due. That is no easier: the freeze is due 2 s earlier since [F208](F208-late-start-at-a-lapse.md), so the limit is 1 s earlier in the lease. One run gave 1.33 s, and 0.82 s with no stall.

**Cost.** Such boxes need the capability, the shipped unit or the flag. A driver's box exits if its guard is silent for half a second just as the lease ends.
With under a round of apps it fails over a second later, and its least short lease is 2.5 s for 1.25 s. Its agent pings eight times a second. When its guard dies, its seal comes a pass of freezes later. The filter's cost to apps was not measured.

**Cgroups** were tried on a machine with both versions mounted, so with a build that was changed to accept that, and with no CPU controller. Ten outside scripts passed: stops, kills, hangs, prepare steps, five freezes
of busy apps (least margin 0.53 s), and 90 s of random faults with 3,920 notes checked. So did 24 of the 27 tests of `GuardIT`, `LeftoversIT` and `WakeIT`. Two of the rest wait for the state that SIGSTOP gives, and in the third the harness put two boxes in one cgroup.
