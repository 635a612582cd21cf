# What the fixes cost, against 0.6.0

b00c8daf and the new code took turns on one 32-core AMD EPYC VM that ran nothing else. Every run is given, in order.

## Failover, at ce43b039

`bin/headline`: 100 deaths among 600 boxes as processes, with a fresh seed each time. No run broke a promise, or failed a bystander's request.

| | 0.6.0 | new |
|---|---|---|
| Dark time, p50 (s) | 7.02, 7.03, 6.97 | 7.02, 7.09, 7.12 |
| p99 | 7.92, 7.81, 7.80 | **7.94, 8.00, 8.50** |
| Longest | 14.00, 9.32, 14.64 | 10.89, 9.84, 11.32 |
| Failed requests, of 260,000 | 187, 180, 176 | **228, 239, 184** |
| Bucket requests a second, with a death each second | 558, 561, 562 | **677, 672, 694** |
| The same at the peak | 806, 756, 852 | 1,036, 964, 1,098 |
| An agent with its guard (MB) | 129, 129, 129 | 133, 133, 133 |
| Healthy boxes sealed | 11, 0, 0 | 0, 0, 0 |
| The VM's wait for its host's cores (s) | 784, 80, 56 | 180, 61, 21 |

So the median p99 is 0.2 s worse, and the bucket gets a fifth more requests while boxes die. In the last seconds of a run, with no deaths, both made about 450 a second.
The likely cause is that an heir now reads more before it claims ([G18](bugs/G18-heir-serves-a-binding-that-went-back.md), [K58](bugs/K58-undone-claim-is-made-twice.md)), but no fix was timed alone.
Later fixes, among them G290 to G292, are not in these runs.

## The request path

`CORES=4 bench/proxy/run 40000 WORKLOAD`, with rounds of 5 s after a warm-up of 15 s for the edge and 20 s for the box. That is shorter than usual. Figures are requests for each second of CPU.

| | 0.6.0 | new |
|---|---|---|
| An edge (`small`), at ce43b039 | 17,143, 21,258, 28,154 | 21,809, 25,984, 26,780 |
| A box (`box`), at 55d9d9d5 | 6,566, 6,917, 6,766 | 6,856, **5,907, 5,887** |

The edge's runs vary too much to show a difference. The box's median is 13% lower, though one run matched 0.6.0. That is 22 µs for each request.

The likely cause is the measurement. By the diff of the relay's path, a request on a kept connection makes no new system call, timer or trip to the guard. It gains about a dozen tests of fields
(`UnfinishedRequests.ended`, `Outbound.setPaused` and `hasSentAll`, `RunFate.wasKilled`), which should cost well under 1 µs. The costly parts run only for a request that ends unfinished.
A cost in every request would also have shown in the first run, and the edge's runs of one build differ by far more. Nobody has confirmed this with a profile or more runs.

The box was measured again at 004e7adc, on another VM: 5,912, **5,517** and 6,335, against 0.6.0's 5,478, 6,318 and 6,270. The median is 6% lower, and within 0.6.0's range. The box took 176 MiB against 171.

## Other faults among 600 processes, at b2d95e05

`bin/lamplighter drill scenarios/NAME.json --seed fresh --boxes-per-process 1`, once each. No run broke a promise, sealed a healthy box or lost a claim to a race. Times are in seconds.

| scenario | | 0.6.0 | new |
|---|---|---|---|
| `pause-40s` | Dark p50 / p99 | 6.67 / 7.41 | **7.60 / 9.87** |
| `site` | Dark p50 / p99 | 13.11 / 14.28 | **14.29 / 18.19** |
| | All rebound | 11.55 | 12.42 |
| | The VM was saturated for | 3 | 12 |
| `lone-survivor` | Dark p50 / p99 | 14.82 / 16.57 | **30.79 / 40.08** |
| | All rebound | 19.66 | 24.57 |
| | Bystanders' failed requests | 0 | **1,422** |
| `outages` | Failed requests, of 250,000 | 9,910 | 10,594 |
| | All served after the outages of 15 and 27 s | 4.00, 7.60 | 6.30, 10.16 |
| | The VM was saturated for | 5 | 16 |

The lone survivor showed [G299](bugs/G299-lone-survivor-reads-the-same-pages.md), whose fix these runs lack.
In the new code's `outages` the drill itself fell behind, so the outage of 5 s lasted 7. It failed no read, but reads waited up to 19 s, and not all were served before the next outage.

## Failover again, at f6e62800

`bin/headline --boxes-per-process 1`, on another VM of the same kind, with a fresh seed each time. No run broke a promise, failed a bystander's request, sealed a healthy box or lost a claim to a race.

| | 0.6.0 | new |
|---|---|---|
| Dark time, p50 (s) | 6.87, 6.88, 6.93 | **7.07, 7.17, 7.22** |
| p99 | 7.81, 7.98, 7.76 | **8.06, 8.19, 8.20** |
| Longest | 10.06, 9.58, 10.79 | **11.27, 14.70, 14.61** |
| All rebound (s) | 10.03, 9.44, 10.72 | 10.82, 9.54, 10.56 |
| Failed requests, of 260,000 | 176, 193, 190 | **216, 311, 238** |
| A read, p99 (s) | 0.13, 0.08, 0.08 | **0.20, 3.29, 0.21** |
| Bucket requests a second, with a death each second | 556, 559, 564 | **691, 670, 698** |
| The same at the peak | 742, 697, 828 | **1,018, 951, 1,044** |
| An agent with its guard (MB) | 129, 128, 129 | **138, 137, 138** |
| The same (% of a core) | 2.13, 2.16, 2.13 | **2.48, 2.41, 2.55** |
| All bound after the import began (s) | 20.87, 19.43, 19.97 | **25.44, 25.68, 23.81** |
| A new edge serves in (s) | 2.61, 3.38, 2.56 | 3.28, **5.38**, 2.53 |
| The VM's CPU in use (%) | 51, 53, 52 | **58, 57, 60** |
| The VM was saturated for (s) | 0, 0, 0 | 0, 0, 1 |
| The VM's wait for its host's cores (s) | 39, 8, 8 | 2, 8, 4 |
| Seed | 857554101, 97260982, 999840209 | 13873036, 746051476, 869324958 |

By medians, dark time is 0.3 s worse at p50 and 0.4 s worse at p99, and the longest is 4.6 s worse. A quarter more requests fail, all of them the victims'.
The bucket gets 24% more requests while boxes die. In the last seconds of a run, with no deaths, both made about 450 a second.
An agent with its guard takes 9 MB more memory and 16% more CPU, and an import is bound 5.5 s later.
In each of these figures, every new run is worse than every run of 0.6.0, and the wait for the host's cores does not explain it. No fix was timed alone, and the second run's slow reads were not looked into.
Later changes, among them a6052980 and e0b54e49, are not in these runs.

## The request path again, at e0b54e49

`CORES=4 bench/proxy/run 40000 WORKLOAD`, with the same short rounds and warm-ups, and nginx as the only peer. Figures are requests for each second of CPU, each the median of a run's five rounds. No request failed in any round.

| | 0.6.0 | new |
|---|---|---|
| An edge (`small`) | 26,021, 20,862, 25,358 | 23,766, 23,130, 27,314 |
| nginx in its place | 23,152, 18,351, 21,183 | 20,141, 20,330, 23,659 |
| The edge against nginx | 1.12, 1.14, 1.20 | 1.18, 1.14, 1.15 |
| The edge's memory (MiB) | 205, 205, 209 | **214, 213, 215** |
| A box (`box`) | 5,624, 5,359, 6,247 | 5,931, 6,223, 5,688 |
| nginx in its place | 21,349, 19,015, 24,442 | 25,131, 24,743, 24,037 |
| The box against nginx | 0.263, 0.282, 0.256 | **0.236, 0.252, 0.237** |
| The box's memory (MiB) | 171, 172, 172 | **179, 179, 179** |

The edge's median is 6% lower and the box's is 5% higher. Both are within 0.6.0's range.
Against nginx in the same run, the edge is unchanged, but the box is 10% lower, and below 0.6.0's range in every run.
nginx's own runs differ by up to a third, so these runs neither show nor rule out a cost of that size. The edge takes 9 MiB more, and the box 7.

## The request path with uploads, at c67c5fef

`CORES=4 bench/proxy/run 40000 WORKLOAD`, with the same short rounds and warm-ups, and nginx as the only peer. This time the three workloads ran at once, each on four cores of its own (`FIRST_CPU` and `PORT`).
So compare the columns, and not this table with the last. That holds for memory too, which is PSS, and so falls when more processes share pages.
Figures are requests for each second of CPU, each the median of a run's five rounds. No request failed in any round.

| | 0.6.0 | new |
|---|---|---|
| An edge (`small`) | 16,636, 26,431, 25,101 | 24,509, 21,273, 23,229 |
| nginx in its place | 17,174, 22,832, 21,027 | 22,391, 17,664, 21,972 |
| The edge against nginx | 0.97, 1.16, 1.19 | 1.09, 1.20, 1.06 |
| The edge's memory (MiB) | 211, 210, 200 | 213, 210, 207 |
| A box (`box`) | 4,654, 6,327, 6,088 | 5,830, **4,521**, 6,210 |
| nginx in its place | 16,815, 23,293, 24,162 | 21,219, 17,068, 24,682 |
| The box against nginx | 0.277, 0.272, 0.252 | 0.275, 0.265, 0.252 |
| The box's memory (MiB) | 139, 139, 139 | **144, 144, 144** |
| An edge, with bodies of 1 MiB (`upload`) | 545, 752, 768 | 607, 573, 662 |
| nginx in its place | 580, 758, 721 | 729, 656, 773 |
| The edge against nginx | 0.94, 0.99, 1.07 | **0.83, 0.87, 0.86** |
| Uploads a second through the edge | 356, 501, 480 | 606, 528, 618 |
| The same through nginx | 389, 557, 539 | 672, 602, 711 |
| The edge's share of its core (%) | 71, 70, 72 | 97, 92, 95 |
| The edge's memory (MiB) | 203, 206, 206 | **219, 214, 221** |
| The VM's wait for its host's cores (s) | 59, 0, 1 | 3, 16, 0 |

For small requests, the edge's median is 7% lower and the box's 4% lower. Both are within 0.6.0's range, also against nginx. The box's loss of 10% against nginx did not come back: here it is 2%.
nginx's own runs differ by up to 45%, so a small cost would not show.

Uploads cost the edge more. Its median for each second of CPU is 19% lower. Against nginx it is 14% lower, and below 0.6.0's range in every run. It takes 13 MiB more.
Yet 26% more uploads pass each second, and 25% more through nginx, which stands before the same boxes. So the two edges were not measured under the same load: 0.6.0's left its core idle for 30% of the time. The cause of neither change was looked into.

## Failover a third time, at d713c93c

`bin/headline --boxes-per-process 1`, on another VM of the same kind, with a fresh seed each time. No run broke a promise, failed a bystander's request, sealed a healthy box, lost a claim to a race or saturated the VM.

| | 0.6.0 | new |
|---|---|---|
| Dark time, p50 (s) | 6.91, 6.89, 6.98 | **7.24, 7.32, 7.16** |
| p99 | 7.80, 7.98, 7.79 | **8.12, 8.20**, 7.96 |
| Longest | 13.92, 10.74, 10.43 | **15.42**, 10.80, 9.83 |
| From a death to its seal, p50 (s) | 6.67, 6.67, 6.73 | **6.82, 6.90**, 6.72 |
| From a claim to the first success, p50 (s) | 0.06, 0.05, 0.07 | **0.30, 0.30, 0.30** |
| The same at p99 | 0.21, 0.21, 0.27 | **0.60, 0.64, 0.66** |
| All rebound (s) | 9.35, 10.69, 10.33 | 9.88, 10.31, 9.56 |
| Failed requests, of 260,000 | 179, 138, 236 | **363, 248**, 227 |
| A read, p99 (s) | 0.15, 0.08, 0.28 | **2.46**, 0.14, **0.47** |
| Hostnames moved neither from a victim nor to a newcomer | 0, 5, 0 | 0, 0, 0 |
| Bucket requests a second, with a death each second | 560, 559, 561 | **689, 666, 683** |
| Gets a second | 119, 119, 121 | **229, 220, 231** |
| Bucket requests a second at the peak | 779, 800, 789 | **928, 1,005, 990** |
| An agent with its guard (MB) | 129, 128, 129 | **138, 138, 138** |
| The same (% of a core) | 2.21, 2.14, 2.48 | **2.51**, 2.46, **2.50** |
| An edge at the end (MB) | 347, 357, 351 | **416, 422, 431** |
| All bound after the import began (s) | 21.48, 20.42, 20.15 | **24.92, 24.00, 25.05** |
| A new edge serves in (s) | 3.03, 3.11, 2.88 | 2.77, 2.64, 3.07 |
| The VM's CPU in use (%) | 54, 52, 59 | 60, 58, 59 |
| The VM's wait for its host's cores (s) | 28, 1, 62 | 5, 2, 17 |
| Seed | 518886181, 960160556, 736713963 | 525142506, 103500564, 220825900 |

By medians, dark time is 0.3 s worse at p50 and at p99, much as at f6e62800. Most of that comes after the claim, where the first success takes 0.24 s longer at p50.
39% more requests fail, all of them the victims'. The bucket gets 22% more requests, and nearly all of the added ones are gets.
An agent with its guard takes 9 MB more memory and 13% more CPU, an edge takes 70 MB more, and an import is bound 4.5 s later.
In the first run of each, a hostname stayed dark long after its claim: 7.2 s with 0.6.0, and 8.3 s with the new code. Neither that, nor the first new run's slow reads, nor the edge's memory was looked into. No fix was timed alone.
Later changes, among them eb306cad and 13bafb2e, are not in these runs.
