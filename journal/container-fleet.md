# The container fleet, and judging format 3

## The problem

With the demo app, dark time is within 0.3 s of its floor, and says nothing more. Real apps must be fetched and started on a heir whose core and memory
are already in use. The drill had real processes, but on boxes with no limits, which shared their programs' files.

## How it is measured

| choice | instead of | why |
|---|---|---|
| A cpuset of one core for each box | A CFS quota | Under a quota, thirty runnable threads spend it at once on many cores, and the agent then stalls whatever its priority. No real core does that. |
| A static C program, in an image for each app | One Python image for all | A shared image is a warm copy on every heir. 900 Python images, unpacked on owner and heir, would write tens of GB beside the store's log. |
| The app commits before it listens | A POST after the first read | Every probe then shows a first commit, and the prober is unchanged. |
| Sharing is worked out from when each start began and the CPU that it needs | The kernel's count of time spent waiting for the core | That would also excuse the CPU of the agent, the runtime and the fetches. |
| At first, the nine large apps were moved apart before time 0 | Leaving them to placement, as now | Placement did not know memory, and two of them with 28 others do not fit in 3 GiB. |

These were chosen by reasoning. Two guesses were wrong, and were found by running:

- **All boxes lay under one cgroup of the default weight.** On a busy machine each box then got a sixth of one process's share. The parent now weighs as much as its boxes.
- **One death every 4 s,** to pool a hundred in seven minutes ("Drill fleets of containers on boxes of one core"). A death and its replacement cause 60 starts, or 64 s of CPU, and their fetches;
  the fleet has 120 s in that time. After 90 s, 577 hostnames were waiting to be served, and five agents had exited because their guards stopped answering. The machine was overloaded too. Deaths are now 15 s apart.

## First figures

`bin/container-fleet`: 30 real boxes, 900 runc containers, 3 edges and 1,000 requests a second, on one machine of 32 cores with cgroup v1 controllers. The store is reached over plain HTTP.
The boxes used 66% of their memory at time 0, about 4 points of it for agents and guards. **Other work shared those cores, and the runs have far fewer than 100 deaths,** so they show where the time goes and are no benchmark.

| silent deaths, to the first commit | deaths | CPU in use | less the idle start: p50; p99 by app; by traffic | less sharing too | target |
|---|---|---|---|---|---|
| by default | 8 | 59% | 8.95; 49.0; 28.0 s | 8.86; 43.8; 28.0 s | 8.0 s |
| with witnesses | 8 | 96% | 3.21; 165.0; 165.0 s | 3.21; 165.0; 165.0 s | 2.0 s |

By default every slot was rebound within 8.2 s, and 6 of 738 samples never came back. The rest of the time lies between the claim and the app's program: 0.63 s at the median and 26 s at p99.
Every later wake of over 12 s was on one of eight boxes, each of which had woken 58 to 67 apps, as a replaced box does. Rebalancing gives an empty box its thirty apps at once, it fetches and starts them all together, and it is a heir meanwhile.
That also failed 3,699 bystanders' requests.

With witnesses, 18 of 756 samples never came back, the kernel killed 9 processes for memory, and one agent exited because its guard stopped answering, which fails the drill.

**A lost site collapses,** here at 90% CPU. All was rebound in 8.0 s, and the heirs' cores could have had every app awake in 27.5 s. But 80 s after the blow, 156 of 600 samples were still dark. The kernel had killed 30 processes for memory,
two healthy boxes were sealed, 1,004 hostnames had moved between survivors, and 16,896 bystanders' requests had failed. No run gave a wrong answer or missed a deadline.

So a box must take its starts and fetches in turn, and placement must know memory. The branch for machines with only cgroup v2 has not been run.

## With admission and placement by cost

Each app now has a definition, with its image and a limit on memory, and nothing is moved by hand. These are single runs of the small forms: 6 boxes, a third of them lost.
**Other work shared their cores** (load 20 to 70 on 32), at times leaving a box only 60% of its own. None had a kill for memory, a false seal or a wrong answer.

| a lost site | all awake; floor | requests that met a dark app; floor | bystanders' failures | apps that gave way, and their traffic |
|---|---|---|---|---|
| `small-site-roomy`, starts counted alike | 54.0; 29.3 s | 813; 544 | 3 | None |
| The same, dealt by each start's CPU | 44.9; 28.8 s | 787; 536 | 0 | None |
| That, by free cores too, on a busier machine | 47.7; 29.3 s | 833; 503 | 1 | None |
| `small-site`, starts counted alike | 53.5; 28.7 s | 944; 627 | 60 | 10, with 0.8% |
| The same, with both changes | Not all came back | 908; 502 | 101 | 3, with 0.8% |
| `small-site-full` | 57.1; 32.8 s | 584; 399 | 327 | 39, with 3.3%; the 39 least used have 2.0% |

**Heirs had unequal work.** Placement evened out memory first, so the heir of a large app got 8 starts and another 21: 8 to 27 s of CPU. Beats now carry each start's CPU,
and a dead box's apps are dealt by that, the longest first. The heirs then had 15 to 21 s. Allowing for their free cores too showed no gain through the noise.

**The rest of the miss** is that the floor gives starts every cycle. Serving, with the drill's probes, takes 10 to 25% of a heir's core, and a profile of the agent was flat. About a tenth
idles between one start's CPU and the next's. A second start at the lowest weight would fill that gap; it was not built.

**A wrong guess: that 60% full still fits after a third is lost.** The apps and their runtimes then need about 2,820 MiB of each box's 3,072. A box gives out 2,736, and its
agent and guard take 160. So in `site` the least used give way too, and `site-roomy`, with boxes of 3.5 GiB, measures the cores alone.

Six single deaths, on six boxes with 36 apps, show where a death's time goes. The first app on each heir:

| to the claim | to the app's program | its start's stretch, and its commit | to the answer |
|---|---|---|---|
| 6.1 to 7.9 s | 0.07 to 0.5 s | 0.05 to 1.3 s | 0.04 to 0.2 s |

Less the idle start and other starts' CPU, that was 8.0 s at the median and 10.4 s at worst, where the target is 8.0 s at p99. A late claim alone nearly uses that up.
The figure used to excuse only a core that starts share. Since they now take turns, it also excuses a wait while another start has the core.

## Thirty boxes

One run each at 350d920e, with fresh seeds. The first three had about a third of the machine's CPU in use, some of it by other tests. The last shared its cores with thirteen other fleets, and was saturated for 28 s.
No run broke a promise, sealed a healthy box or had a kill for memory.

| silent deaths | deaths | less the idle start: p50; p99 by app; by traffic | less sharing too | never back | bystanders' failures |
|---|---|---|---|---|---|
| Before | 8 | 8.95; 49.0; 28.0 s | 8.86; 43.8; 28.0 s | 6 of 738 | 3,699 |
| Now, seed 420450421 | 30 | 8.23; 13.01; 12.08 s | 7.96; 9.84; 9.56 s | 0 of 3,285 | 0 |

The second column's two figures are not alike: the new one also excuses a wait while another start has the core.

| a lost site | memory in use at first | all awake; floor | requests that met a dark app; floor | bystanders' failures | left out; their traffic; its floor |
|---|---|---|---|---|---|
| Before | 66% | Never; 27.5 s | | 16,896 | 156 of 600 samples |
| `site-roomy` | 57% | 38.6; 25.1 s | 2,975; 1,756 | 0 | None |
| `site` | 67% | Never; 24.8 s | 4,680; 2,971 | 318 | 15; 0.31%; 0.09% |
| `site-full` | 79% | Never; 29.6 s | 5,354; 2,346 | 1,019 | 132; 1.62%; 0.83% |

Why the targets are missed:

- **A death.** The slowest slot was rebound 10.4 s after its fault, so the claim alone can exceed 8 s. Between the two columns lie 3 s at p99 in which a heir's one core was starting another orphan. Neither tail was traced further.
- **A site with room.** The floor gives starts every cycle, and the section above has what takes the rest.
- **At 60%.** Apps and their runtimes need about 98% of what the survivors have, and a box keeps 5% free so that the kernel kills nothing.
- **Balance by CPU** was 2.1 to 3.2 times the mean in every run. Under this Zipf traffic one app may be the cause, but the report does not tell.

### With witnesses

`deaths-short-witnessed` at 154ab806, before claims on a seal, on a machine that was 29% busy. No answer was wrong, and nothing was killed for memory.

| 30 deaths, seconds | p50 | p99 |
|---|---|---|
| Fault to seal | 0.96 | 1.24 |
| Seal to roster; roster to claim | 0.06; 0.13 | 0.32; 0.29 |
| Claim until the app's program runs | 0.80 | 7.60 |
| To the first commit, less the idle start | 2.66 | 9.65; 7.13 by traffic |
| The same, less the sharing of cores | 2.32 | 6.38; 5.21 by traffic |

So every slot was rebound within 1.8 s, and the target of 2.0 is missed after the claim. A lease of 1 s leaves no time to prepare: an image took 0.18 s at the median and 1.6 s at p99, on the core that the starts need.
Heirs got up to five orphans, since placement evens out the apps' own start CPU and does not count a fetch. Apps gave way 78 times.
And one to two seconds after a death, rebalancing sent more apps to heirs that were still starting orphans. An orphan now counts as a batch that its heir must finish first. The worst cases followed a second death a second after the first:

One healthy box was sealed. It was the warden, and had just fetched two images and begun two starts when its agent and its guard both stood still for a second. Guards froze apps 17 times in all.
Thirty boxes share one kernel here, and so its locks on cgroups and namespaces; that is a guess, which [separate machines](many-machines-0.6.0.md) can test.

The drill also failed itself: one process in a victim's cgroup was no descendant of its agent, so the power cut missed it. Its name was not kept. The message now has it.

## The judges on format 3

The drill and the audit work out an app's generation from the bindings and the catalog's heads in the store's log, which now keeps bodies of up to 256 KiB. Both follow state into its pages.

| old check | new check |
|---|---|
| An answer has its slot's generation | It has the greater of that and its offset plus the claims. In a drill, an app of an import too large for the head gets its offset from its first answer, within the catalog's mark. |
| `collection_outranks_all` | `returning_names_outrank_their_past`, since `hosts collect` is gone |
| `stored_counts_rise`: only a deletion drops state | Or another slot holds at least as much. The writes of `restore` are judged by the answers after it. |
| Any write that names another owner begins a tenure | Not an operator's that keeps the owner of the version it replaces. An edge added an order to a binding that an old disk had brought back, which looked like a claim. |

| audit | requests | outcome |
|---|---|---|
| default | 108,284 | Passed |
| 16 slots, witnesses, ride-out, `--prepare`, `--damage restore` | 130,719 | Passed, once the new `neighbours_run_on` stopped counting two POSTs to the app that was being deleted |
| 16 slots, `--damage lost-binding` | 122,695 | 458 requests failed in quiet phases, and three agents exited |
| 16 slots, witnesses, ride-out, `orphan-wait`, `retry-reads` | 125,875 | The same kind of failures; the order above; one connection refused by an edge whose `/healthz` already answered; one agent that had to be killed 30 s after its guard |
| 16 slots, seven phases, after the repair | 45,994 | One agent exited 1 on a SIGTERM that came 3 s after it woke from a pause past its lease |

None lost data, ran two copies or answered wrongly. The failed starts, and the exits of their guards, had one cause. A box in another unified cgroup, with the same parent in the v1 cpu hierarchy, took a live
box's folder there for a leftover and removed it. `BoxCgroupTest` now holds that.
