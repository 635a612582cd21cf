# K39: a pause by cgroup v1's freezer lets apps run for an instant

**Ended by a refusal.** A box with apps does not start in a cgroup that this freezer can hold. With `--allow-v1-freezer`, or if it is moved there later, it is like [a paused kernel](K6-thawed-machine-runs-for-an-instant.md).

**Found by.** An independent test of the container runtime.

**How it shows.** A box on a hybrid machine is frozen through the v1 hierarchy until its apps have successors. At the thaw, 4 of 4 containers ran for 12 to 14 ms.

**Cause.** A process under the v1 freezer does not act on SIGKILL; [runc has to thaw a container to kill it](https://github.com/opencontainers/runc/pull/3217). So the guard dies of its timer only after the thaw,
and the apps run until its tethers close. Under v2's freezer it dies on time.

**Why no rule mends it.** To the fleet, the frozen box looks like one that has lost power, so promise 4 gives its apps successors. At the thaw each of its processes runs on, unless
that very process has SIGKILL pending or is frozen in v2 too. Something must see to that during the pause, and it can only be a process outside the freezer, or a timer in the kernel.

None of these was built, so they have reasons and no numbers.

| option | why not |
|---|---|
| The guard or its shell leaves the freezer's cgroup | What uses that freezer is `docker pause` and its like, and a box in a container sees no cgroup above its own. |
| A timer in each app | A POSIX timer does not survive `exec`, and an alarm cannot be put off from outside. |
| A descriptor that signals when a time has passed, such as a socket's keep-alive or a `perf` clock | Like a tether, it reaches one process group that was named beforehand, and never a cgroup. A container's app is in a group of its own making. It dies only because its init does, and a frozen init cannot die. Looking for new groups only narrows the gap, as in [N2](N2-daemon-runs-for-an-instant-after-a-pause.md). |
| Refusing to start where that freezer is mounted | That is every hybrid machine, and few are ever paused. This was a wrong guess: the root cgroup has no `freezer.state`, so only a box in another one need refuse. |

A [packet filter with a deadline](G440-data-leaves-after-the-lease.md) stops the packets of a thawed app, and not its writes to a file.

**What holds regardless.** Commits are fenced by the bucket, and no request or reply passes the agent, whose clock has run on. Other storage must be fenced by `LAMPLIGHTER_GENERATION`.

**What to do.** Drain a box before pausing it so, or send each of its processes SIGKILL before the thaw.

**Test.** `IsolationIT.boxThatTheOlderFreezerCanPauseStartsOnlyIfAskedTo` and `OwnCgroupTest`. K6's script still shows what such a pause does. An upgrade in place is not refused, since it can be given no flag.
