# K6: a thawed machine's apps run for an instant

**Fixed in 0.6.0 for a box whose processes are paused,** by a [kernel timer](../cgroups.md). What follows was written for 0.5.0. Its proof holds only when the kernel itself is paused, which is now a stated limit.

**Found by** the drills. **Not fixed: no fix exists.**

**How it shows.** A whole machine is paused past its lease. When it thaws, its apps run beside their successors until the guard stops them. If the pause was hidden from its clock, that takes the rest of the lease, and the box answers requests that still reach it.

**Why it cannot be fixed.** To the bucket and the other boxes, a machine that is paused for ten minutes looks for those minutes exactly like one that has lost power. Promise 4 has them take over from the second within 60 s, so they take over from the first.
At the thaw, each core goes on with the instruction at which it was stopped, which may be an app's. Nothing of the box's runs first: even a timer in the kernel fires only after the core has resumed, and a write that the app had already handed to the kernel leaves all the same.
So either the takeover waits for proof that the machine is off, which breaks promise 4, or the app runs for an instant.

With a hidden pause, the machine's memory and clocks are those of a machine that was never paused, so it acts like one until something from outside reaches it. Asking the bucket before each reply would only move the gap to between that answer and the reply.

**What holds regardless.** Commits are fenced by the bucket and need no clock (`GuardIT.commitOfAnAppThatWakesFromAMachinePauseIsRefused`). An edge forwards only to the bound incarnation. Other storage must be fenced by `LAMPLIGHTER_GENERATION`.

**A packet filter would narrow it.** The proof covers what an app executes, and not what it sends. The commit "Try a packet filter with a deadline against a paused box", which the next one removes, has a prototype outside the box.
It puts a BPF program on a cgroup, which drops outgoing packets once the boot clock has passed a deadline. An app sent a packet and wrote to a file every 10 ms, and was frozen past that deadline. In one run each:

| in the second after the thaw | packets that arrived | writes to the file |
|---|---|---|
| No filter | 98 | 98 |
| With it | 0 | 97 |

**That filter is in the box,** at the second try: see [G440](G440-data-leaves-after-the-lease.md).

**What no filter can close.**

| | why |
|---|---|
| A write to a mapped file | It is one instruction of the app's, and the paused core may be at it. The kernel is not asked. |
| A packet or a write that is past its check | A pause can fall between any check and its effect. Only the receiver can check later, by the generation. |
| A hidden pause | The deadline is read from the clock that stood still. |

Ordinary writes to files, network disks included, were not filtered either. That would take a security module, and leave the three above.

**Detection.** A box reports `lease_overrun` when it finds its guard dead of its timer, with how late it is. It cannot tell whether the kernel ran meanwhile, so a pause of its processes alone is reported too.
A hidden pause shows differently: the box learns of its seal while its lease still runs. Tests: `GuardIT.aPausedBoxsAppsNeverRunAgainAndTheBoxServesOn` and `LeaseOverrunTest`.

**Test.** What is left is shown by `open-bugs/K6-thawed-machine-runs-for-an-instant.py`, which is expected to fail. Cgroup v1's freezer stands in for the hypervisor there. No test hides a pause.
