# N2: after a pause by cgroup v2's freezer, an app's daemon ran for an instant

**Found by** a review of the journal: [cgroups](../cgroups.md) named it as a price, and no list had it.

**How it showed.** A box's own cgroup is frozen until its app has a successor. The guard's timer kills the guard and the app's first process group. A process that has made a group of its own is still there, and at the thaw it races the dead man's switch.

**Cause.** Only the groups that the guard had started were tied to its death. The rest was left to the switch, which is frozen with the box.

**It is [ended for a command's daemons](#hearing-of-each-group), and narrowed for drivers and for a shell's jobs.**

**First fix.** The guard also ties the groups that a command's or a driver's run has made: when the app is ready, and every 5 s. That covers a daemon from then on, also if the switch is killed along with the guard ([G10](G10-kill-by-name-leaves-two-copies.md)). Still open are a group that is younger than the last look, those beyond 16 in one run, and a driver's app in a group that no process of the run leads.

On a box that is root, those [send no data](G440-data-leaves-after-the-lease.md). They can still write files.

A wrong guess: that any descendant of the guard is in a group of its run's. In a unit test the guard's process also played the driver's daemon, so it tied its own group and killed the test runner. Its own session is now left out.

Only the kernel can act during the pause, and it offers one way to kill whatever a process may fork. None of these was built at first:

| option | why not |
|---|---|
| A PID namespace for each run | It would close this for a root box's commands, and not for a driver's daemon or a box without root. Those apps would see other process ids than the operator's tools do, so their pid files and logs would name strangers, and each would need a `/proc` of its own. An app that can bear that can be a container, which is not affected. |
| A seccomp filter that keeps `setsid` and `setpgid` from working | A server that signals its workers' group would signal itself. |
| The switch leaves the box's cgroup | A box in a container sees no cgroup above its own. |

**Test.** `LeftoversIT.andAlsoIfTheBoxsOwnCgroupIsFrozen`, which now wants the daemon gone too; `ProcessGroupsTest`.

**Cost.** The guard reads each such run's cgroup every 5 s, and holds two descriptors for each group.

## Hearing of each group

A seccomp filter now makes a command's `setsid` and `setpgid` wait for the guard, which ties the group to its own death and lets the call go on (`NewGroups`). A tether can name a group before that exists, so there is no gap.

The plan had been a PID namespace for each run. That needs root, and changes the numbers that apps see, which their pid files, their names for temporary files and our own tests rely on. The filter needs no privilege, and changes no call's result.

**Costs.** Those two calls wait for a thread of the guard's, and [a signal can interrupt that wait](signal-interrupts-setpgid.md). An app cannot add a seccomp listener of its own, since Linux allows one. Each living group takes two descriptors, up to 4,096 groups.

**Left.** A driver's daemon inherits no filter from the guard. The filter lets a `setpgid` pass that names a process, and is refused beneath a manager that has a listener. The guard's looks remain for those.

That is no proof that it cannot be fixed. Beside a PID namespace, a BPF program on the kernel's path out of the freezer could kill each process that thaws past its box's deadline.
It would cover drivers too. It was not built: it takes root, hooks a function that is no stable interface, and runs for every process of the machine.

## A PID namespace for each run, undone

It was built for a root box's commands, in place of the filter. The run began with this line, whose shell is the namespace's first process:

```
unshare --pid --fork --kill-child --mount-proc --propagation=slave /bin/sh -c '"$@"; exit' init
```

The tether kills `unshare`, and the kernel then kills the whole namespace, frozen or not. The stop's order was not adapted, since the table below had already decided.

| test | filter | namespace |
|---|---|---|
| A daemon that the guard cannot hear of is gone after a pause | fails | passes |
| No signal fails `setpgid(0, 0)` | fails | passes |
| A lock file that names a live app keeps another out | passes | **both hold the lock** |
| So does one that names a program of the machine | passes | **the app takes the lock** |
| Two apps' files named `tmp.$$` stay apart | passes | **one reads the other's** |

So it ends two rare faults, and loses data in plain use. A container bears other ids because it has files of its own, but commands share the machine's. An operator's `kill $(cat app.pid)` would hit a stranger too.
One namespace for all of a guard's runs would mend the third and fifth rows, and `ns_last_pid` could make the fifth rare. Neither was built, since no namespace can mend the fourth: a process cannot see one outside its own.
The filter would also have stayed for boxes that are not root, and N2 for drivers. `SharedFilesTest` has the last three rows.

**Tests.** `GroupFilterTest` has 32-bit programs. `LeftoversIT.evenADaemonThatHasOnlyJustStarted`, as root and not. The tests of the other ways to kill a daemon need one that is not tied, so their boxes now run beneath a listener. So does `andOneThatTheGuardCannotHearOf`, which is expected to fail.
