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

## Heirs that have just come empty

In that last run the slowest orphans had gone to a box that had replaced a dead one. It needed up to 15 s for the base layers, and 7 s to start its keeper on a busy core. Having been dealt no work, it was every owner's first choice.

- Where most takers are ready for other slots of an owner's, a slot with no heir goes to one of those. A newcomer gets its share when the owner evens out, and the last heir keeps the images until then.
- An owner's note says whether an app has a volume, and the heir then starts its keeper.

## Orphans that did not come back in small fleets

`small` kills three of five boxes, 40 s apart. An app that is on two of them in a row is a [suspect](harmful-apps.md), and one that is on all three is held back for 45 s, which outlasts the drill.
With seed 814095989 and witnesses, an app waited 30 s behind another suspect's turn, and nothing said why. In a run of `small+busy`, one was held back. The first such run had kept no logs, so that it was the same is an inference.
A box now logs that wait, and the drill's timeline remarks on both.

With the registry down, all 9 orphans of the first death were back within 8.5 s. Of the next two deaths' 22, nine never came back: an image is on two boxes, and no third can get it.

## Options that lost

| option | why not |
|---|---|
| List a held run's sockets only once its link has counted a packet | Built. `EarlyRunIT` failed, since the packets of a run with a volume wait in the keeper's queue and never reach the link. A run that had given up was adopted. |
| The JDK's `VFORK` | It is deprecated as dangerous, and says so in the log. |
| `posix_spawn` through the foreign-function API | It needs a `Process` of our own. Pointing the JDK at a helper that is held open takes five lines, though it reaches into a private field. |
| Landlock in place of a jail | It takes no such lock, but does not confine `chmod` or `chown`. |

## Left open

- A kernel before 6.1 cannot give a namespace its own table. Its listings still cost more the more memory the machine has.
- The guard looks at the lease, and then opens a held link. If the kernel's lock keeps that call waiting until the lease has lapsed, queued datagrams leave late. That was so before.
- A box at its memory limit reclaims cached files in the allocating process. That took 7% of the boxes' CPU in a failover, nine tenths of it in asking each cgroup's file systems what they could free.
- A small image costs about 0.25 s of CPU to fetch, a sixth of it for umoci to start.
