# An independent test of early runs

The task was to make an [early run](early-runs.md) act. It succeeded twice, both times through the volume, and both are fixed.

## What got through

**The files of a run that was never adopted.** An heir opens a volume as soon as its claim lands, and a lost run took only an *unopened* volume with it. On real boxes, an app
gave up on its database while the opening was slow, and took itself for a new installation. It was killed, but its emptied file was saved over a note that a visitor had been told was kept.
The model and `EarlyRunsHold` both excused a run that was lost after the claim, so neither saw it.

| option | verdict |
|---|---|
| The agent drops the volume whenever the run is lost | Not enough. The guard's unmount starts a save before the agent hears of the loss. |
| The keeper takes a mount before the opening for an early run's | Wrong. A slow sandbox can mount after the opening. |
| The agent has the keeper hold the volume from the launch to the adoption | Chosen, with the first. The opening still follows the claim at once, and the first save waits for the guard's word. |

**A snapshot with the new version's writes.** After `apps set`, the next start is of a new version, and a `deploy` snapshot is to precede it. That version started early,
so on real boxes the snapshot had what it wrote as it started. Restoring it would not have undone a migration. Such a version now starts after the claim.

Four new tests in `EarlyRunsTest` failed before the fix. The model and the simulator's checker have lost their excuse.

## What held

Two or three container boxes had a lease of 12 s, on a machine with a load of 10 to 120. Up to twelve apps named their run in all that they sent: datagrams, TCP, lookups, commits, output and files.
Some flooded their output, gave up after 1 to 13 s, or tried as root to set a next hop or bypass their route. A front to the store noted when each claim was acknowledged, and could delay that.
The checker caught a planted datagram, and both bugs above.

With the fix, 29 rounds had 387 early starts, of which 137 were adopted. None had an effect before its claim's acknowledgement, or beside another run. No acknowledged note was missing, and no app was blamed.

| rounds | seen |
|---|---|
| Five false alarms, in three of which the standby's agent or guard was killed or told to stop | All 1,276 requests were answered with 200, by the same runs. |
| Deaths, with claims acknowledged up to 9 s late, an owner that wrote on without beating, or one that came back and then died | A run whose volume had changed was started afresh. |
| The standby's agent, guard or keeper killed or stopped, an upgrade in place, a lapse, flushed rules | Nothing got through. |
| A deploy, a new secret or a deletion in the window | No stale version was served. |
| Three with witnesses and `ride-out` | No app started early. |

With three boxes, four faults missed the early runs, and were repeated with two boxes. Witnesses without `ride-out` were not tried.
The checker's own mistakes caused three sets of false reports: it watched the wrong keys, overlooked that a box learns of its claim by reading it back, and misjudged `apps set`.

A container that was root found nothing of its box's or its neighbour's in 17 probes, four of which were controls. They tried servers, files, `chroot`, `/proc`, devices, raw sockets and the shared image.
A 32-bit program could open TCP, but no socket of a forbidden kind, and none through `socketcall`.

## Not fixed

**Two wardens can take turns at naming and removing a standby,** about once a second, and each turn kills the early runs. That costs their head start and some CPU. It was seen when a box's beats stalled while it could still
write the roster, and when a box restarted before its old incarnation was sealed. In the second case, that box's own warden made the removals. [It has since been fixed.](one-pace.md#two-faults)

## The checkers that changed

| checker | as strict about effects? |
|---|---|
| The audit's `one_copy_runs` | Yes, for packets and state calls. It sees neither output nor files. |
| `Copies` | For packets only. A container whose probe never gets out is not counted, though `ContainerFaultsIT` and `CutOffGuardIT` wait for the heir's to count. |
| `EarlyRunsHold` | It was not, as above. It takes the kernel's seal for granted, which only tests on real containers check. |
| `StartsKillNothing` | Weaker. An early run that declares no memory and is new to the box excuses any kill there, even in a false alarm. Without that excuse it passed 600 fresh seeds, so it may be needless. |
| `ContainerIsolationIT`'s test of privileges | It pins the exact capabilities, and tries eight things that they must not allow. It no longer asks for `NoNewPrivs`, which `sudo` rules out. |

## A second test, after the changes for the kernel's locks

This one aimed at [held spares, links that change on other threads, and `posix_spawn`](kernel-locks.md). `strace` delayed one guard's orders to netlink, as a busy lock on links would. Each row is one run on real boxes, on a loaded machine.

**An app that gave up while its link was being opened was adopted.** The guard stopped watching when it was told to open the link, and then waited for the kernel, which has taken 4 s in a fleet.
With a delay of 12 s, an app that waits 16 s for its database served visitors without it. The guard now watches until the packets leave, and looks once more just before. The same case then starts afresh.
A run that was killed during that wait was also still let out, with its output, though only while the lease ran. Both are in `SlowKernelTest` and `RouterIT`, and failed before 5f429304.

| tried | seen |
|---|---|
| While an opening waits for 25 or 45 s, the heir's agent is paused or killed, or its guard is paused. A third box takes over. | None of the heir's queued datagrams arrived. The paused agent did not rejoin until its run was gone. The checker caught a planted datagram. |
| A box of 0.6.1 is upgraded in place twice, the second time with spares held. Its JDK is then removed, and 12 apps wake together eight times. A new image follows. | All 178 requests were served. No run found another's file or descriptor, or reached the machine. The guard had as many namespaces, processes and cgroups after the eighth round as after the second, and no more descriptors. |
| An app closes each connection until its own table, which holds 4,096 closed ones, has overflowed 5,340 times. | 11,718 short replies and 24 of 3 MB were whole. |

Containers now begin with signal 32 ignored, as all that glibc's `posix_spawn` starts do. The jail of layers was read, and no hostile layer was tried. These were found by reading, and not reproduced:

- The JDK's helper inherits `HTTPS_PROXY` for a moment, where an app of the agent's own user might read it.
- A cut needs a thread now, so a guard that can get none exits.
- A job whose start is overdue before it has a sandbox keeps four times an app's weight.
