# Why the container fleet's heirs stood still

## The problem

In [the full fleet](honest-container-fleet.md) a fifth of the orphans never came back, agents lost their guards, and up to 270 threads slept on the kernel's locks for links and mounts.
The guess was that a starved process held those. That was true, and was the smaller cause.

Twelve boxes with 360 apps fail in the same way. Once a second, the stack of each thread that was runnable or in uninterruptible sleep was read from `/proc`, and `perf` sampled the boxes' cores.
Every run here shared its 32-core VM with other work, at loads of 50 to 160, so trust the counts and the shares of CPU more than the times.

## Four causes

| cause | evidence | change |
|---|---|---|
| **The guard listed each held run's sockets five times a second, at the highest rank.** A read of `/proc/net/tcp` walks the whole machine's table, whatever the namespace. | 19 ms of the kernel's CPU for each read, with 125 GB of memory and 524,288 buckets. In a failover that was 7% of all boxes' CPU. A few held runs took an heir's whole core, which starved its apps, its keeper, its agent, and whoever held a lock. | Each container's namespace has tables of its own (`EmptyNetwork`). A read takes 0.33 ms. |
| **The guard forked.** A fork holds the process's own lock on its memory while it waits for the lock on each shared library's mappings, which every starved tool takes to execute or exit. | The thread that answers the agent slept in a page fault in 15 samples, and the `runs` thread in 26, while a fetcher slept in `dup_mmap`. | Programs are started by `posix_spawn` again (`SpawnHelper`). Neither thread was seen to sleep so afterwards. |
| **Jails and sandboxes made their namespaces at the lowest weights.** The kernel hands a lock to the next waiter, which then waits for a core. | In 99 samples a tool was runnable inside a call that takes the lock on mounts or links. | A jail is made and ended at the guard's rank, and only its script steps down. Jails share one empty network. A run has four times an app's weight until its runtime is done, and again once it is killed. |
| **Standing fetches had not finished.** At a weight of 1 in 100, an image of 3 MB took 1 to 4 s on a busy box. | Heirs were still fetching at the deaths, and orphans waited up to 52 s for an image. | They have the weight of other fetches, and none begins while an orphan is fetched or starts. |

The guard's `runs` thread also waited for the lock on links. It now changes and cuts links on other threads. A run is not reported gone while a change is under way, and a successor waits for the cut, so the order of events is as before (`SlowKernelTest`).

A small program had each of twelve cores compute and make jails in a loop, beside a probe that mounts at the guard's rank. Each row is 8 s.

| weight of the tools | jail made at | network for each jail | jails made | the probe's slowest mount |
|---|---|---|---|---|
| 1 | that weight | yes | 25 | 416 ms |
| 1 | that weight | no | 26 | 11 ms |
| 20 | that weight | yes | 470 | 50 ms |
| 1 | the guard's rank | no | 48 | 11 ms |
| **20** | **the guard's rank** | **no** | **834** | **20 ms** |

It never showed the seconds that the fleet did. Those needed the first cause too.

## In the fleet

Four deaths in a minute take a third of twelve boxes, and fill the rest to over 90%. So the first two rows are far harder than the full fleet.

| apps on 12 boxes | build | orphans | dark p50 | never back |
|---|---|---|---|---|
| 360, volumes up to 64 MiB | Before | 130 | 52.8 s | 59 |
| 360, up to 8 MiB | All but the tables of sockets | 124 | 19.2 s | 25 |
| 156, up to 32 MiB | All | 72 | 8.1 s | 0 |

The first row's boxes also lost CPU to other work, which the later ones were shielded from. The changes were not measured one by one in the fleet.

## The lock on links, again

With those four changes the full fleet, on a quiet VM, brought all 338 orphans of ten deaths back, at 10.9 s p50 and 37.7 s p99. But starts stood for 10 to 25 s on many boxes at once, and one agent still lost its guard.

On twelve boxes, a probe then waited 1.2 s for the lock on links at each death, with 16 `unshare`s queued. Each notice made one more sandbox, ranked below the busy agent, and each early run had to wait behind those to hold its link.

- Half of the six spare sandboxes are held already, and a notice makes another only when they would not do.
- A sandbox's network is made at the guard's rank, before it enters its cgroups. It enters the CPU's last, since a starved shell was seen with the lock on cgroups.

| 300 apps on 12 boxes, three deaths | `unshare` seen waiting | the program runs, median | dark p50; p99 |
|---|---|---|---|
| Before | 231 times | 2.3 s | 7.8; 13.2 s |
| After | 2 | 1.6 s | 7.6; 12.4 s |

Each heir there has about 3.5 s of CPU to spend on starts, against 1.6 s in the full fleet, and most misses are on heirs with over 3 s. No bystander's request failed in either run.
The full fleet then passed, at 9.4 s p50 and 25.5 s p99, with 298 failed requests of bystanders. Why the one guard had stopped answering was not found.

**The drill kills a dead box at once, in its heirs' kernel.** Ending its namespaces held the lock on links for 0.7 s on twelve boxes, mostly while waiting for sysfs's own lock. That may be why the full fleet's programs still began at 4.1 s, and
some adoptions took 4 s. A real dead box takes no lock of its heirs'.

**A wait for that lock was also a hole in the early runs' seal.** The guard looked at the lease, and then gave two orders that need the lock. Queued datagrams could so leave long after a lapse. They are now released by an ARP reply, which takes no lock,
straight after a second look (`NextHop`). With the netlink order taken out, `RouterIT` still saw them arrive.

## Heirs that have just come empty

In the run with 156 apps, the slowest orphans had gone to a box that had replaced a dead one. It needed up to 15 s for the base layers, and 7 s to start its keeper on a busy core. Having been dealt no work, it was every owner's first choice.

- Where most takers are ready for other slots of an owner's, a slot with no heir goes to one of those. A newcomer gets its share when the owner evens out, and the last heir keeps the images until then.
- An owner's note says whether an app has a volume, and the heir then starts its keeper.
- An orphan with no standing heir passes over a box that has under half of its due, until the others' starts queue for 4 s. Its fetch waits for no planned move's. Both came after the full fleet's passing run, whose slowest orphans were such. [The next run on one VM failed](honest-container-fleet.md#a-later-run-that-failed).

## Empty boxes refilled too slowly

With a kernel for each of 30 boxes, the first ten deaths gave 7.3 s at p50, and a tenth of the orphans missed their target. But over 40 deaths, one every 15 s, the fleet decayed: the last ten gave 12 to 30 s, and 17 of 1,449 orphans never came back.

A replacement got one app every 8 s. `Intake` sent the next only once the last had started, and grew no batch that took over 2.5 s, as every container's move does. So balancing made 10 to 47 moves a minute while deaths moved about 130,
half of the boxes filled to 91%, and orphans then landed ten at a time on the few that had room.

A box that is well under its due is now sent one app after another, as fast as half of its cores could start them, with four for each core on their way. Larger batches were not built, since their starts would queue while visitors wait.
In the simulator an empty box had 16 or more of its 20 apps after 45 s, where it had had 7. In one run of eight real boxes, a replacement was level by memory 70 s after it joined. The long run has not been repeated.
Balancing still restarts at most a tenth of the apps a minute, which is 90 there. [A later page](many-deaths.md) goes on from here.

## At the peak

These were on a saturated machine, where a relayed request cost the agent about 1 ms.

| run | dark p50 | never back | bystanders' failed requests |
|---|---|---|---|
| `small+peak`: 1,600 requests a second, and three deaths | 15.3 s | 2 of 34 | 11,721 |
| Four boxes at 1,300 a second lose one | 21.7 s | 1 of 8 | 348 |
| The same, with the apps together weighing as much as the agent while orphans start, and not a quarter | 13.0 s | 0 | 4,840 |
| Eight boxes at 3,000 a second lose five in turn | 41 s | 97 of 201 probes | 97,256 |

The survivors' cores are full, and the agent, which outranks its apps, takes most. An orphan's fifth of the apps' share is then a twentieth of the core. The heavier weight only moved the loss to bystanders, and was not kept.
In the last row the hottest app was refused as `overloaded` before any death, and full boxes were later taken for unreachable, which moved all their apps. None of this is mended.

## Orphans that did not come back in small fleets

`small` kills three of five boxes, 40 s apart. An app that is on two of them in a row is a [suspect](harmful-apps.md), and one that is on all three is held back for 45 s, which outlasts the drill.
With seed 814095989 and witnesses, an app waited 30 s behind another suspect's turn, and nothing said why. In a run of `small+busy`, one was held back. The first such run had kept no logs, so that it was the same is an inference.
A box now logs that wait, and the drill's timeline remarks on both.

With the registry down, only [the first death](bugs/second-death-without-a-registry.md) is safe.

## Options that lost

| option | why not |
|---|---|
| List a held run's sockets only once its link has counted a packet | Built. `EarlyRunIT` failed, since the packets of a run with a volume wait in the keeper's queue and never reach the link. A run that had given up was adopted. |
| The JDK's `VFORK` | It is deprecated as dangerous, and says so in the log. |
| `posix_spawn` through the foreign-function API | It needs a `Process` of our own. Pointing the JDK at a helper that is held open takes five lines, though it reaches into a private field. |
| Landlock in place of a jail | It takes no such lock, but does not confine `chmod` or `chown`. |

## Left open

- A kernel before 6.1 cannot give a namespace its own table. Its listings still cost more the more memory the machine has.
- Beside neighbours that compute, orphans get half of the core. `small+busy` gave 8.0 s at p50, and 44% missed their target.
- `one-base` adopted 5 of 9 early runs. Its one heir's core was the limit, and not the rule that an app must have run for a lease.
- A box at its memory limit reclaims cached files in the allocating process. That took 7% of the boxes' CPU in a failover, nine tenths of it in asking each cgroup's file systems what they could free.
- A small image costs about 0.25 s of CPU to fetch, a sixth of it for umoci to start.
