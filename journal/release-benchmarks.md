# 0.4.0 against 0.3.0 on one large machine

Each pair of runs had a dedicated 32-core VM (AMD EPYC, on a shared host). Release 0.3.0 (d75c0c7) ran first, and then the named commit, with the same seed.
That commit's drill and store measured both, through `--launcher`. Settings were the defaults, and the store had the reference profile. Times are in seconds.
"Lost" is the victims' failed requests divided by their traffic, as in [Counting failed requests](failed-requests.md).

Every run is listed. None broke a promise or sealed a healthy box.

## Silent deaths, then a site (87a5518)

600 boxes, each a process with its guard, 40,000 hostnames, 3 edges and 2,000 requests a second. This is `deaths`, cut to 88 s. From 3 s on, 35 boxes lose power
within 48 s. At 63 s the rest of one pool and its edge follow, as in `crashes-then-site`. No run saturated the machine, and the drill fell at most 0.26 s behind.

| pooled over three runs | 0.3.0 | 87a5518 | target |
|---|---|---|---|
| 105 single deaths: dark p50 / p99 / max | 7.80 / 8.76 / 15.71 | 6.90 / **7.81** / 10.07 | p99 8.0 |
| Victims' failed requests; lost | 2,577; 7.40 | 164; 0.29 (−96%) | −85% |
| The site: dark p50 / p99 / max | 9.12 / 11.40 / 12.28 | 7.88 / 8.62 / 9.07 | |
| Victims' failed requests; lost | 18,855; 9.26 | 1,702; 0.86 (−91%) | |
| Bystanders' failed requests | 0 | 0 | none |

| | 0.3.0 | | | 87a5518 | | |
|---|---|---|---|---|---|---|
| Seed | 7211 | 7212 | 7213 | 7211 | 7212 | 7213 |
| Single deaths: dark p50 | 7.76 | 7.85 | 7.77 | 7.06 | 6.74 | 6.90 |
| p99 | 8.54 | 8.82 | 8.66 | 7.71 | 7.67 | 7.88 |
| Max | 15.00 | 15.71 | 10.85 | 8.77 | 9.01 | 10.07 |
| Victims' failed reads / writes | 1,427 / 43 | 538 / 6 | 552 / 11 | 30 / 1 | 41 / 1 | 89 / 2 |
| Victims' requests a second | 206 | 70 | 72 | 90 | 120 | 358 |
| Victims' successful reads, p99 | 0.01 | 0.01 | 0.01 | 7.05 | 6.56 | 6.51 |
| The site: boxes | 187 | 185 | 187 | 187 | 185 | 187 |
| Dark p99 | 11.15 | 11.47 | 11.43 | 8.60 | 8.64 | 8.50 |
| All rebound (target 10.5) | 12.93 | 12.83 | 12.85 | 8.76 | 8.80 | 8.85 |
| Victims' failed reads / writes | 6,430 / 123 | 4,568 / 95 | 7,483 / 156 | 685 / 14 | 476 / 8 | 506 / 13 |
| Victims' requests a second | 685 | 505 | 846 | 895 | 518 | 575 |
| Other requests that failed in the dead edge | 1 | 1 | 3 | 1 | 2 | 3 |
| Last beat until every box knew, at most | 16.72 | 16.74 | 16.66 | 12.27 | 13.20 | 12.44 |
| Last beat until rebound, at most | 13.96 | 13.93 | 14.02 | 9.57 | 10.37 | 10.12 |
| Claims lost to a race | 0 of 6,401 | 0 of 6,343 | 0 of 6,396 | 0 of 3,196 | 0 of 3,176 | 0 of 3,204 |
| Cold start (target 15) | 20.81 | 21.08 | 20.88 | **15.19** | **16.47** | **15.35** |
| New edge (target 3) | 3.44 | 2.42 | 3.05 | **3.27** | **3.37** | 2.92 |
| Fullest box over the mean, at the start | 1.19 | 1.19 | 1.19 | 1.03 | 1.03 | 1.03 |
| Bucket requests in the median second | 613 | 612 | 613 | 722 | 716 | 756 |
| Agent with its guard: median PSS, MB | 98.6 | 98.2 | 98.3 | 103.6 | 103.5 | 103.5 |
| Largest PSS, MB | 109.9 | 108.6 | 109.7 | 115.4 | 116.3 | 116.5 |
| Median CPU, % of a core | 1.33 | 1.25 | 1.39 | 1.78 | 1.76 | 1.78 |
| Share of the machine in use | 0.32 | 0.30 | 0.34 | 0.41 | 0.40 | 0.41 |

Only victims' hostnames moved, and every probed hostname came back. The requests that no longer fail wait instead, for about 7 s at p99.

Cold start misses its target in all three runs, and a new edge in two. The bucket's load and the agent's CPU are not quiet figures, since a box died every 1.4 s
and apps made 40 commits a second. Under that load the new release makes a fifth more bucket requests than 0.3.0, and its agent uses a third more CPU.

## Outages (fb5fa71, seed 7201)

The same fleet, each box a process. This is `outages`, cut to 110 s, with the faults at 5, 25 and 60 s. Each run saturated the machine for 3 s, and nothing moved.

| | 0.3.0 | fb5fa71 |
|---|---|---|
| Silent for 5 s: reads that failed; waited; longest wait | 0; 0; 0.07 | 0; 2; 0.28 |
| All served again | 0.29 | 0.52 |
| Silent for 15 s: reads that failed; waited; longest wait | 0; 20,356; 11.49 | 0; 23,176; 12.48 |
| All served again (target 2) | 3.15 | **3.17** |
| Store killed, away 26 s: reads that failed; waited; longest wait | 5,342; 41,220; 26.08 | 6,848; 40,713; 26.24 |
| All served again (target 2) | 6.39 | **5.90** |
| Cold start; new edge | 22.88; 3.00 | 19.96; 3.18 |
| Bucket requests in the median second | 548 | 544 |
| Agent with its guard: PSS, MB; CPU, % of a core | 98.7; 1.23 | 102.9; 1.49 |

Recovery misses its target and is about as slow as in 0.3.0. In both releases, 95% or more of the failures were 503 `overloaded`.

## Deaths in a commit storm (fb5fa71, seed 7203)

`deaths-in-commit-storm`, unchanged: 20 deaths among 600 boxes. Twenty-one boxes were processes of their own, and the rest shared processes, up to 200 in each.
The machine was never saturated.

| | 0.3.0 | fb5fa71 |
|---|---|---|
| Dark p50 / p99 / max (target: p99 9) | 19.88 / 29.14 / 37.50 | 7.17 / 8.12 / 10.56 |
| Fault to seal; roster to claim, both p99 | 21.56; 11.25 | 7.89; 0.64 |
| Victims' failed reads / writes, of about 120 requests a second | 198 / 2,000 | 2 / 155 |
| Bystanders' failed reads / writes | 0 / 4,165 | 0 / 327 |
| Hostnames that moved without a cause | 23 | 0 |
| Bucket requests in the median second, throttled ones included | 6,100 | 2,862 |
| Cold start; new edge | 20.90; 2.48 | 14.45; 2.87 |

## Deploy (eb78465, seed 7204)

`deploy`, cut to 24 drains within 48 s, with the demo app and no long requests. The other boxes shared processes. It ran on 29 of the cores, beside the second pair
of the next section. Together they used up to 60% of the machine, and never saturated it.

| | 0.3.0 | eb78465 |
|---|---|---|
| Failed, of 140,000 requests | 0 | 0 |
| Reads that met a handover: count; p50; slowest (target: p99 0.7) | 14; 0.10; 0.35 | 29; 0.18; 0.33 |
| Cold start; new edge | 23.74; 4.08 | 17.36; 2.84 |

So few reads give no real p99. A first try, planned beside the commit storm, never started because of a mistake in the shortened scenario.

## Deaths at 70% of the edges' peak (fb5fa71 and eb78465)

`app-mix-deaths-at-peak`: 10 of 30 boxes with real apps die, while three edges share one core. **Both releases fail many bystanders' requests, and the new one fails more.**
The first pair found different peaks and so ran at different rates. The second pair ran at the lower of those two rates.

| | 0.3.0 | fb5fa71 | 0.3.0 | eb78465 |
|---|---|---|---|---|
| Seed | 7202 | 7202 | 7204 | 7204 |
| Peak; highest fixed rate that held | 12,193; 7,316 | 9,125; 9,125 | not measured | not measured |
| Requests a second | 5,120 | 6,390 | 5,120 | 5,120 |
| Bystanders' failed reads / writes / long (target: none) | 10,767 / 23 / 18 | **100,112** / 202 / 126 | 46,716 / 99 / 75 | **76,167** / 156 / 111 |
| Victims' failed reads / writes / long | 19,516 / 37 / 71 | 27,760 / 50 / 28 | 27,060 / 45 / 21 | 20,028 / 51 / 41 |
| Victims' requests a second | 2,121 | 2,377 | 2,034 | 2,038 |
| Failed with no connection; with no reply | 9,086; 4,194 | 90,658; 36,547 | 38,846; 21,040 | 63,097; 32,665 |
| Dark p50 / p99 / max | 8.50 / 11.05 / 17.41 | 7.68 / 10.47 / 16.99 | 9.27 / 11.99 / 13.30 | 7.57 / 15.65 / 17.81 |
| Beyond the app's start, p50 / p99 (target: p99 8.3) | 7.89 / 10.28 | 7.07 / **8.45** | 8.52 / 10.02 | 7.14 / **14.67** |
| The drill's longest lag; requests that it dropped | 0.45; 0 | 5.06; 52,012 | 1.62; 1,133 | 0.74; 1,189 |
| Share of the machine in use | 0.27 | 0.34 | 0.54 | 0.60 |

In the second pair, failures began at about the first death and went on for over a minute. The edges used 93% of their core over each run, and logged no warning.
The machine as a whole was never saturated, but the drill fell behind or dropped requests in three runs of four, so these counts are rough.

These runs do not show the cause. [Deaths at peak](deaths-at-peak.md) traces it, and measures the changes to the edge that followed (4b185f3 to 3af405c).
Every run on this page is older than those changes.

## Deaths with real apps (a03e1a4)

`app-mix-deaths`, unchanged: ten of 30 boxes lose power within 55 s. The first pair's VM waited much for its host's CPUs.

| | 0.3.0 | | | pooled | a03e1a4 | | | pooled |
|---|---|---|---|---|---|---|---|---|
| Seed | 8241 | 8242 | 8243 | | 8241 | 8242 | 8243 | |
| Dark beyond the app's start: p50 | 8.15 | 8.04 | 8.00 | 8.12 | 7.01 | 7.25 | 6.84 | 7.02 |
| p99 (target 8.3) | 10.84 | 11.07 | 8.73 | 10.84 | 10.86 | **15.07** | 8.50 | **10.89** |
| Max | 12.15 | 12.41 | 10.44 | 12.41 | 14.46 | 15.41 | 10.08 | 15.41 |
| Victims' failed reads and writes | 3,718 | 2,974 | 3,178 | 9,870 | 249 | 196 | 182 | 627 |
| Lost | 8.00 | 7.84 | 7.87 | 7.91 | 0.54 | 0.52 | 0.45 | 0.50 (−94%) |
| CPU seconds of the whole run | 835 | 651 | 722 | | 869 | 831 | 882 | |

No bystander failed. The median is a second better, and the tail is not. The worst samples are near two leases, which fits an heir that was dead too, and not yet sealed;
with a third of the fleet dying in under a minute that is common. These runs' records were not kept, so that was not confirmed.
