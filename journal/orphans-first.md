# Orphans come first

## The problem

An independent test of container failover found three ways in which an orphan lost to other work.

| | in 0.6.1 | cause |
|---|---|---|
| A new warden moved orphans again while they were dark | 3 to 5 of 12; dark for up to 29 s | Only the warden that dealt them out knew that they were awake. To the next, a slot that no beat listed was asleep. |
| Three neighbours that compute starved an orphan | dark for 40 to 65 s | Starts and fetches weighed a fifth of each neighbour. |
| Deaths at peak traffic | 18 to 42 of about 160 probes never came back | The agent outranks all apps together by 10 or 100 to 1, and an orphan queued among ordinary wakes. |

All real figures below are one run each on a shared machine of 32 cores. "L40" is its load average, so times are rough.

## Balancing

| option | verdict |
|---|---|
| A new warden waits 10 s | It passed the first script. But a lost site's starts take longer, and a box that rejoins is a new warden each time. |
| Each beat names the last epoch whose orphans it has started | Not built. With a death each second, no beat would ever be recent enough. |
| The beat's digest of its slots must match the roster | Not built. Each slot that a box gives up would bar its next move for a beat or two. |
| **A slot moves for balance only if its heir's beat lists it as held, and does not say `recovering`** | Built. Beats listed their slots already, for their sequences. |

A box says `recovering` from when it learns that a dead box has left it apps until each has started or failed, and for 60 s at most. Such a box is also sent no awake app, and neither is the standby of a silent box.

| | before | after |
|---|---|---|
| A warden dies while a new box fills: orphans moved while dark | 3 of 12 (L9) | 0 of 11 (L48) |
| Ten deaths with witnesses: the most moved after one | over 2, in the independent test | 0 (L81) |
| A lost pool in the simulator: dark seconds, seeds 1 and 2 | 4,369; 4,658 | 4,351; 4,658 |

`OrphansFirstTest` fails without the rule. The last row shows that the warden which sees a death begin already kept out of the way.

## The share of the CPU

**The wrong guess was that orphans should simply weigh more.** To see what that costs, one core served a neighbour that needs 45% of it, at a fixed 150 requests a second, and inherited twelve orphans of about a second of CPU each.

| weight of an orphan's start; a serving app has 100 | the neighbour's failed requests | its p99 | orphans' median and last | beside three hogs: dark |
|---|---|---|---|---|
| 20, one at a time (0.6.1) | 0 of 6,128 | 0.7 s | 27.5 and 37.8 s (L35) | 40.5 s (L6) |
| 400 (0e66007c) | **2,101** of 4,592 | 17.8 s | 21.3 and 27.6 s (L37) | 25.7 s (L32), with the fetch still at 20 |
| 100 for each busy neighbour | **493** of 4,869 | 14.6 s | 22.1 and 29.5 s (L30) | |
| **25 for each busy server, and 100 for each hog** | 0 of 6,933 | 6.5 s | 32.3 and 43.2 s (L106) | 8.5 s (L40), with shared layers and earlier notice too |

A neighbour that serves requests needs its CPU, and a fleet at four fifths of its peak can spare only a fifth. An app that computes for nobody takes whatever there is, and loses no request by getting less.
So `OrphansShare` tells them apart: a **hog** always wants a core, and has no request in flight. A server that has fallen behind always wants a core too. Counting it would make each orphan raise the weight of the next (rule 27).
Two orphans that start together take a third, so a lone server that needs over two thirds of the apps' CPU falls behind for as long as that lasts.

While an orphan is fetched or starts, all the apps together also get a quarter of the agent's weight, where they had a tenth or a hundredth. The agent keeps four fifths for its beats. That was not measured by itself.

Disks and the network have no weights. Most block devices have no scheduler that would heed one, and a download cannot be shaped where it arrives. The image store orders its fetches by `Urgency` instead.

## The start queue

Orphans have places of their own, so they wait for no ordinary wake, and a sleeping neighbour's visitor waits for no lost site. They fetch their images without waiting for a place.

`bin/simulate load --seconds 240 --lose-pool-at 180` at 224f1bcf, in which twenty boxes of one core inherit 300 apps:

| | dark seconds, seeds 1 and 2 |
|---|---|
| **Two at a time on each core, by traffic for each second of CPU** | 4,351; 4,658 |
| One at a time, and more while the core idles | 4,502; 4,750 |
| Two at a time, by traffic alone | 5,035; 5,172 |

Seed 1 had about 4,900 before all this. The order gains the most: it is the rule that minimises weighted waiting on one machine, and the dead box's beat already gave each start's CPU.
Ordinary wakes keep the order by traffic, since a stream of cheap ones could hold a costly one back for ever.

## At the peak

Eight boxes of one core serve 72 containers at 3,000 requests a second, and five die in turn.

| | probes never back | dark p50; p99 | bystanders' failed requests |
|---|---|---|---|
| Before (L75) | 18 of 165 | 13.9 s; the run's length | 47,514 |
| With the queue, and weights of 400 (L55) | 0 of 174 | 12.4; 29.9 s | 16,491 |
| With the final weights, standing heirs and early runs (L104) | 12 of 168 | 13.0 s; the run's length | 5,140 |
| And a costly orphan passes a busy standing heir (L77) | 3 of 183 | 12.9 s; the run's length | 3,976 |
| The same, later and on a busier machine (L111) | 12 of 165 | 14.5 s; the run's length | 13,337 |
| The same at 1,500 a second (L67), where 0.6.1 had 30 of 195 and 22,253 (L96) | 0 of 183 | 10.1; 29.7 s | 3,469 |

Other work shared the boxes' cores in every run. No healthy box was sealed in the last. "Never back" means not within 29 s of the last death, when the traffic ends. In the fourth row that is one app, which was back 6 s later, behind five other orphans on its heir.
In the third, the box with the hottest app was the standing heir of three costly orphans, and one of their starts took 32 s. So placement now compares when the starts would end, wherever a box has under half a core free.
The run with heavier weights brought every orphan back in time, and failed more bystanders' requests than any later one.

That rate is past the fleet's peak. The hottest app gets more writes than it can commit one by one, and failed some before any death. At the end three boxes carry everything, since those that have come back are on probation.
So the fleet must shed. Deaths at four fifths of a measured peak have not been run with these changes.
At 1,500 a second, most failures were of three hot apps around their own failovers. Which of those count as bystanders', and why, was not traced.

The agent of the hottest box took half of its core, which placement took for free. `RelayCost` now counts it as the CPU of the apps whose requests it relays. No run shows what that gains by itself.

## The optimising compiler stays off

Five boxes ran side by side, each with one Express container, first at 5 requests a second and then under `wrk` (L28). "Late" has thresholds for that compiler about 30 times the usual, so that only a busy agent reaches them.

| | quiet: private MB; CPU, ms a second | µs a request: first 20 s; fourth 20 s |
|---|---|---|
| **The quick compiler alone** | 91; 26 | 162; 145 |
| Both | 120; 73 | 147; 82 |
| Late | 108; 43 | 259; 75 |
| Late, with less profiling | 110; 51 | 233; 89 |
| Late, and the quick compiler's thresholds five times as high | 93; 39 | 262; 75 |

The last keeps a quiet agent as small, and halves a request's cost in the end. But all code that the optimising compiler may one day take must count its branches until then. So a quiet agent uses half as much CPU again, and
an heir that inherits a hot app pays 60% more for its first 60,000 requests, just when its core is shortest. A box that is always busy can still turn it on, as `bin/lamplighter` says.
