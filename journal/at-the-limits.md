# The container fleet at its limits

## The question

At full size, with 900 containers on 30 boxes and volumes of up to 1 GiB: how long is an orphan dark at light load, at 80% of the fleet's peak, and when a pool is lost under load?
What do the heirs do meanwhile, and why are the last ones last? One machine cannot say, since 30 boxes queue for [its kernel's locks](kernel-locks.md), and the peak needs cores for the edges and the traffic too.

The smallest fleet that answers it has 30 machines of two cores, three edges of four, and a hub of eight.

## The method

```
python3 -m bench.machines hub --hub HUB --out run --containers --boxes 30 --edges 3 --hostnames 900 --max-rps 2500 --seed 7101 \
  --store-data DIR --run 1000:335 --run 80%:345 --run 1400:150
```

Each build had a new fleet on the same VMs, and its three runs followed one another. 450 databases held 17 GiB, twelve of them 549 to 1,004 MiB. The apps filled 69% of the memory.
In the first two runs a box died every 15 s, twenty in all, and came back empty after 10 s. 0.7.0 kept up with 4,119 requests a second, so every build got 3,295 in the second run. One app has nearly a fifth of that.

**Each column is one run, and the VMs shared their hosts.** Steal was 4 to 8% on heirs and 7 to 40% on edges. The tunnels use the VMs' own cores, and processors differ between VMs. The two builds without the compiler differ by 7 s at the peak's p99, which shows the noise.
The store's files came to 29 GB, since it frees a file only once all in it is dead. They lay on Btrfs over the hub's memory and disks. A first try on 26 GB of memory filled it.

The limit is [that of `bench.phases`](where-the-time-goes.md#the-method). It gives each start a free core, so at the peak the true limit is higher.

## Where the time goes

*Before* is f44ca786 and *after* is 58dcac0e. Times are seconds from the fault. Triples are heirs: when half, 90% and the last had finished. Pairs are the typical orphan or request and the slowest 1%.

| | light, before | light, after | 80% of the peak, before | after |
|---|---|---|---|---|
| Orphans; heirs | 722; 382 | 731; 356 | 774; 349 | 763; 363 |
| **Dark at p99; the limit** | **16.4; 11.4** | **15.0; 11.1** | **36.3; 11.0** | **30.5; 11.5** |
| Dark at p50; the longest | 7.6; 21.2 | 7.7; 25.3 | 9.8; 64.7 | 9.4; 87.2 |
| Dark at p99, by traffic | 14.1 | 13.5 | 41.7 | 30.0 |
| Over their target | 15% | 16% | 55% | 50% |
| Heard of the death | 1.0, 1.3, 7.6 | 1.1, 1.4, 16.3 | 1.1, 1.3, 15.3 | 1.2, 1.5, 75.6 |
| Had the images | 1.1, 1.8, 15.0 | 1.1, 2.2, 16.3 | 1.2, 6.5, 25.1 | 1.3, 6.2, 75.6 |
| Had begun the starts | 1.6, 7.3, 15.5 | 1.9, 7.2, 16.7 | 3.3, 10.7, 26.8 | 3.0, 9.4, 79.8 |
| Had ended them | 7.2, 11.8, 21.0 | 7.7, 11.8, 25.2 | 11.3, 21.3, 64.0 | 10.5, 16.6, 86.7 |
| Claimed | 7.0, 7.5, 7.8 | 6.9, 7.5, 8.0 | 6.9, 7.5, 8.0 | 7.3, 7.6, 7.7 |
| Saved a write | 8.0, 12.1, 21.2 | 8.2, 12.0, 25.3 | 11.6, 21.9, 64.7 | 10.8, 17.2, 87.2 |
| All reads | 0.014; 6.3 | 0.015; 5.0 | 0.036; 11.5 | 0.025; 11.3 |
| **Computing,** % of the heirs' cores | **62** | **62** | **78** | **73** |
| Starts; running apps | 31; 5 | 33; 5 | 34; 8 | 33; 8 |
| Agent; keeper; guard | 16; 5; 4 | 14; 5; 4 | 26; 6; 4 | 21; 6; 4 |
| **Sending; disk; steal** | 2; 0.2; 4 | 3; 0.2; 6 | 4; 0.1; 6 | 4; 0.1; 8 |
| **Waiting** | **31** | **30** | **13** | **15** |
| For the lease; the app's own pauses; news of the death | 10; 12; 7 | 10; 10; 7 | 2; 7; 3 | 3; 7; 4 |
| Misses: a slow start; no early run; no image | 33; 37; 13 | 56; 30; 16 | 240; 63; 63 | 209; 63; 75 |
| Failed requests: victims'; bystanders' | 733; 0 | 400; 0 | 11,647; 19,697 | 4,405; 11,388 |

No run broke a promise or sealed a healthy box, and every orphan came back. Each read 435 to 438 of the 450 databases through and found them whole; its time ran out for the rest.

**Why the last were last.** At the peak they had more work. Their heirs' cores were full, with two to six starts beside their serving, and often a layer to unpack. The agent still takes 30% of such a core.
The longest after is a Node-RED whose start took 66 s on its heir, against 2 s alone; why was not traced. That heir then died before the app had saved a write.
Nearly all of the bystanders' failures were the two busiest apps'. Each fills most of its core alone, and gets `overloaded` whenever its box also starts an orphan or loses time to steal.
The drill's own app crashed twice under that load, with status 139, which cost 743 requests in the last column. It detached each thread after starting it, which is a known race in glibc. It no longer does, but these runs had the old one.

## The builds in between

Changes landed side by side, so these show groups of them. Their own pages time each alone: [the edge](waiting-at-the-edge.md), [heirs](heirs-by-traffic.md), [starts](starts-on-an-heir.md), [the core](giving-the-core-back.md) and [cold volumes](filling-a-volume.md).

| build | adds | light: p99; the agent's % | the peak: p50; p99; by traffic | bystanders' failures |
|---|---|---|---|---|
| f44ca786 | | 16.4; 16 | 9.8; 36.3; 41.7 | 19,697 |
| 8ff4acac | The line at the edge, heirs by traffic, huge pages | 15.7; 14 | 9.5; 35.6; 24.2 | 15,840 |
| 362cb61b | At most 85% of a core is counted on, no planned fetch beside orphans, new weights | 14.3; 14 | 8.6; 23.3; 20.1 | 35,851 |
| 1108a1d8 | The optimising compiler, and more | 19.2; 18 | 8.9; 47.4; 33.8 | 5,036 |
| 58dcac0e | That compiler is off again | 15.0; 14 | 9.4; 30.5; 30.0 | 11,388 |

In the third row the two busiest apps' boxes refused requests before any death, and one lost 22% of its time to steal. The compiler was dropped on the evidence of the fourth row alone, which also had twice the steal at light load.

## A lost pool

| at 1,400 requests a second | boxes lost; the survivors' memory that the apps need | dark p50; p99 | all awake; the floor | bystanders' failures |
|---|---|---|---|---|
| f44ca786 | 10; 103% | 23.6; 97 | never; 26.8 | 2,695 |
| 8ff4acac | 10; 103% | 27.5; 121 | never; 29.6 | 6,803 |
| 362cb61b | 7; 90% | 18.9; 45 | 47.6; 23.3 | 2 |
| 58dcac0e | 7; 90% | 15.9; 41 | 70.0; 21.0 | 12 |

So where the apps fit, 99% are back in twice the floor, and the last in 2.0 and 3.3 times, against a target of 1.5. In the third row the heirs computed for 88% of the time, and starts had only 45: the agent took 20, and the keeper 13. 0.7.0 was not run with seven.

## In turn with 0.7.0, on one machine

f44ca786 and 9bc097aa took turns on a VM of 32 cores, with four drills at once on cores of their own. **That build had the optimising compiler, and the suspects' shared turn, both since undone.** The host was busy in the first two pairs.

| three runs each | 0.7.0 | 9bc097aa |
|---|---|---|
| `visitors-starve-the-start`: the last orphan, s | never, in all three | 48.8, 37.1, 36.2 |
| Its failed requests, of 54,000 | 29,078, 17,511, 11,523 | 4,351, 283, 233 |
| `deaths-at-peak-starve-the-starts`: samples that never came back | 90, 72, 83 | **14, 18,** 0 |
| Its bystanders' failures | 124,823, 138,773, 37,227 | 24,712, 52,021, 842 |
| `small+peak`, seeds 7101 to 7103: requests a second | no report, 1,451, 1,746 | 725, 2,797, 3,127 |
| Its longest, s | never, 23.7 | 16.9, 26.5, 19.7 |
| Its bystanders' failures | 4,429, 0 | 0, **5,206, 8,816** |
| `small`: p50, s | 8.04, 7.92, 7.75 | 7.67, **8.19,** 7.74 |
| Its longest, s | 19.8, never, 10.3 | 18.0, 16.6, 9.6 |

In the last two runs of `small+peak` the drill could not send 29,643 and 57,559 requests. Without the compiler, `bench/overload/orphans` took 34 to 43 s on a busy machine.

**`deaths-short` gave no report in three tries** at 9a4b6a11, on one such VM. With seed 224330878 it was cut off after 870 s, and a box had exited because its guard stopped answering, as in X12.
The next two failed while they filled the databases. They followed the run that was cut off, and nobody checked what it had left behind. 0.7.0 was not run there, so a regression is not ruled out.

A later comparison gave no figure either. The scenario was cut to ten deaths and volumes of 64 MiB, and f44ca786 and 77712905 took turns on one idle 32-core VM, twice each.
All four runs were cut off after 640 s, before their reports. So 0.7.0 does not fit that time either, and the drill needs a machine that it can keep for longer.
In both runs of 77712905 [a box exited as it started](bugs/box-exits-as-another-clears-up.md), which has been mended since.

## What stands in the way

| target | measured | what stands in the way |
|---|---|---|
| Deaths at the peak, within twice the limit, with no bystander's failure | 2.1 and 2.7 times; 35,851 and 11,388 failures | Heirs are 73% busy and the last ones full. Our three processes take 31% of the core beside the starts' 33. Placement cannot see a slow VM. One miss in five lacks an image. |
| `visitors-starve-the-start` in 27 s | 36 s at best in turn; 47 s with apps that answer in 500 ms | The relay takes [a third of the heir's core](giving-the-core-back.md#the-optimising-compiler), with a connection for each request. |
| A box at twice its peak serves 80%, and is well in 10 s | [Met,](waiting-at-the-edge.md) but 69% just after a move | An overloaded edge still serves a tenth. |
| A lost pool in 1.5 times the floor | 2.0 and 3.3 times | Starts get under half of the heirs' cores. |
| PostgreSQL recovers in 14 s, and updates in 40 | 64 and 102 s | [Trips to the keeper, and uploads of what is overwritten.](volume-writes.md#what-stands-in-the-way) Redis meets its 18 s. |
| Cold reads at half of what the link allows | A third | [The CPU for each fetched byte.](filling-a-volume.md) |
| The relay at 0.65 of nginx | 0.27 | The optimising compiler gives 0.63, and slows failovers. |
