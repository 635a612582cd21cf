# The container fleet with real images and volumes

The first runs of the full fleet failed. [A later page](kernel-locks.md) has the causes, and the runs since.

## The problem

The fleet's images were one tiny program, and its figure left out the app's start. An independent stress test found dark times of 52 to 71 s with ordinary images.
So [the fleet](../testing/fleet/README.md) now has a registry, shared bases, real programs and SQLite volumes, and dark time runs to the first saved write.

| choice | other option | why |
|---|---|---|
| A probe reads until it succeeds, and then writes. | Every probe writes. | A dozen waiting probes would queue behind each other. The figure can be one put too long. |
| Apps fill their own databases. | `volumes import` | The data is then stored as an app's rewrites leave it. It was a costly choice: waking and filling take 320 to 350 s. |
| The small program keeps the count for a real one. | Each program's own API | One set of checkers. So real programs start for real, but their own writes are not checked. |

The app no longer commits as it starts, since the probe now makes that write. Writers to its state share commits.

## The full fleet

All runs had an idle 32-core VM with one disk, fresh seeds, and a death every 15 s. Each was cut off at 13 to 15 minutes.

| commit | largest volume | outcome |
|---|---|---|
| 5e5503a2 | 512 MiB | Cut off. Waking and filling took 425 s, and leases lapsed about 350 times for want of a reply from the store. |
| aab87bde | 512 MiB | Cut off in the final checks. No lapse. Five guards died, and 28,714 of 160,000 requests failed. |
| eff1266a | 64 MiB | Cut off in the final checks. After 18 deaths, 4,506 of 295,000 requests had failed. Twice a guard could not freeze its apps in time. |
| e07d495a | 64 MiB | Finished, and **failed**: two agents exited because their guards had stopped answering. |

The first was the stand-in store's fault: RocksDB copied large objects in every compaction, and beats queued behind uploads. With blob files, and small writes first, a small
put beside 40 uploaders fell from 0.79 to 0.025 s at the median, on a busy machine. The two changes were not measured apart.

The second showed a race in the guard. It wrote an orphan's weight to a cgroup that did not exist yet, a fetch then made the cgroup, and the guard took the
miss for a real error. `CgroupTest` failed before the fix. That test is the evidence for the cause, since the logged path was cut short.

The last run, seed 989958907, had 9 deaths and 300 orphans. Dark time was 17.6 s at the median, and 59 orphans never saved a write. 98% missed their target.
Two healthy boxes were sealed, and 8,711 requests of bystanders failed. No confirmed write was seen to be lost, but only 154 of 450 databases were read through, in the 40 s allowed.

| step | median, in seconds from the fault | |
|---|---|---|
| Notice | 0.99 | |
| Image; volume loaded | 1.23; 1.19 | In the slowest tenth, the image came at 24 s. |
| Claim; volume opened | 6.60; 7.04 | |
| The program runs | 10.02 | It could have run at 1.3 s, as in the small fleet. |
| Adopted | 10.40 | 177 of 300 were. |
| Loaded; first save | 15.22; 15.71 | |

So the protocol is on time, and the loss lies between having the image and running the program. Of the misses, 126 lost most there, 61 in waiting for the image, and 26 after both claim and load.

The machine's CPU was 45% busy. Boxes used 70% of their memory without cached files, one of them 93%, and 0.48 of a core as the deaths began. Each had 1.8 GB on disk, and the store 16 GB.
One untested guess is that the boxes lose their cached files and then starve on the one disk. Another is that heirs had not finished their standing fetches.
Halving the volumes shortened the set-up only from 350 to 320 s, so the guess that their bytes were its cost was wrong.

### Two locks of the kernel

Two more runs, at d86b9075, had 24 boxes and 720 apps. Every 3 s they noted the machine's pressure, and each thread in uninterruptible sleep with the place where it slept (`ps -eLo stat,wchan,comm`).
The first was stopped before any death. The guess about the disk looks wrong: once the images had come, the sampled pressure on I/O was mostly under 3%, and on memory about 1% or less.

| run | threads asleep at once | mostly in | outcome |
|---|---|---|---|
| As committed | Up to about 270 | `bwrap` and `unshare`, making network namespaces; the guards' threads, making links | A guard missed its lease and its agent exited, before any fault. The apps were not all awake after 7 minutes. |
| With no network namespace for each step of unpacking | Up to about 180 | `unshare` and the guards' threads as before; `bwrap` and `runc`, mounting | Seed 633430196, four deaths. **76 of 118 orphans never came back,** 7,093 requests of bystanders failed, and two agents exited since their guards stopped answering. Claims took 6.8 s at the median. |

All of those wait for the lock on network devices (RTNL), or for the one on mounts. A kernel has one of each, so here 24 boxes share what each real box has to itself, and the figures may be much worse than a real fleet's.
But three things are the product's own:

- Each step of unpacking a layer makes and destroys a network namespace and a mount namespace. One empty network namespace for each guard would do. Leaving it out was not enough, and was not kept.
- The guard's `runs` thread was among the sleepers, in `rtnl_newlink`. That would explain a guard that stops answering. It should never wait for that lock.
- Standing fetches and sandboxes run at a low weight on a busy core. One that is preempted while it holds a lock would hold up all the others. That is a guess, since the holder was not recorded.

### A later run that failed

Each of these had ten deaths among 30 boxes on one VM, and volumes of up to 64 MiB. The first two are [discussed elsewhere](kernel-locks.md#the-lock-on-links-again).

| commit | seed | verdict | orphans; never back | p50 | p99 | missed | bystanders' failed requests |
|---|---|---|---|---|---|---|---|
| 60ffebd0 | 715266382 | Failed: two agents exited | 338; 0 | 10.87 | 37.74 | 60% | 2 |
| 27592fe1 | 118226504 | Passed | 353; 0 | 9.42 | 25.50 | 57% | 298 |
| 302d67cf | 807061929 | **Failed:** a box exited before any fault | 347; **43** | 15.41 | | 77% | 4,846 |

In the last, the VM's cores waited 1,673 s in all for its host's, against 241 s in the second. So its times are rough, but that may not be the whole cause.

- Why the box exited is unknown, since its log was not kept. One healthy box was sealed.
- Of the 30 worst orphans, 22 went to one box, and 20 of those had logged no image by the end. Placement and refilling had changed since the second run, and may be to blame.
- One app, refused as `overloaded`, had 3,926 of the bystanders' failures.
- Claims took 6.9 s at the median. All 429 databases that were read through, of 450, were whole.

## Small fleets

These four ran side by side on that VM, on eight cores each. Times are in seconds, and with so few orphans the p99 is the longest.

| run | build | deaths; orphans | p50 | p99 | by traffic | missed | mostly for |
|---|---|---|---|---|---|---|---|
| `small+no-volumes` | 0.6.1 | 2; 18 | 15.25 | 28.12 | 28.01 | 89% | The image |
| `small` | e07d495a | 2; 18 | 8.38 | 10.45 | 10.30 | 28%, by up to 0.49 s | No one cause; 15 were adopted. |
| `small+witnessed` | e07d495a | 2; 18 | 6.29 | one never came back | the same | 83% | No early run, and starts that share a core |
| `one-base` | e07d495a | 1; 9 | 10.09 | 12.82 | 12.82 | 56% | Only two were adopted. |

None broke a promise, and all their databases were whole. The orphan that never came back, with seed 814095989, was not traced then.

Another run of `small` at e07d495a, with seed 484213354 and a load of 10 to 23, had 3 deaths and 30 orphans. It gave 7.38 s at p50 and 13.14 s at p99, the latter for an app that calls a server first. 17% missed.

With 30 boxes and tiny images, 0.6.1 gave 9.99 s at p50 and 16.14 s at p99 in ten deaths. With 237 real images and no volumes, 2098fce1 gave 9.49 and 18.57 s in six; it had neither
shared layers nor early runs. With 75 it gave 10.29 and 15.53 s, and 682 requests of bystanders failed, on a busy host.

## Not measured

- 100 deaths, volumes over 512 MiB, and any finished run with volumes over 158 MiB
- The full fleet with witnesses, with 0.6.1, or with a lost site. 0.6.1 unpacks each image whole, which would take about 150 GB.
- Whether an earlier p99 of 19.7 s with tiny images, and a growth in descriptors, were real

## The release on one VM, which failed too

`deaths-short`, cut to ten deaths and volumes of 64 MiB, ran at 9dcf111a on an idle 32-core VM (seed 224330878). The VM was 53% busy, and its cores waited 55 s in all for the host's.

| | |
|---|---|
| Dark p50; p90 | 14.6; 31.5 s, and 71% over their target |
| Never back | 10 of 337 orphans |
| Bystanders' failed requests | 2,258, nearly all of one app that was killed for memory |
| Databases read through and found whole | 370 of 450. The rest were not confirmed either way. |
| The median orphan | Image at 1.1 s, running at 6.5, claimed at 7.0, loaded at 10.6, answered at 13.5 |
| Misses by cause | 81 waited for a turn, 56 were slow after the adoption, 40 had no early run, and 27 waited for an image. |

The drill failed `nothing_else_breaks`: two of its faults missed a `sleep 1` of the box that they struck. It reported no other broken rule.

With a kernel for each box, nearly the same code gives [7.5 s at p50](where-the-time-goes.md). On one VM, 27592fe1 gave 9.4 s and brought every orphan back, and both runs since have given about 15 s.
So something after 27592fe1 probably made the shared kernel's case worse. It was not traced.
