# The baseline

The baseline is commit **5232892**: one lease per box, death by seal, a roster, and one conditionally written object per app.
It already has the wardens' watch, recorded heirs and the boxes' word, so it is no straw man: later work changed the layout,
the pacing and the behaviour under overload, and hardly the single death.

## Method

`scenarios/deaths-then-pool.json` on an otherwise idle 32-core AMD EPYC machine, with 600 agents and 600 guards as processes. The baseline (B)
and b1653f1 (C) ran alternately, on fresh seeds, both measured by C's drill. These are all the runs. Times are in seconds.

| | B1 | C1 | B2 | C2 | B3 | C3 |
|---|---|---|---|---|---|---|
| 100 silent deaths, dark p50 | 7.97 | 7.81 | 8.12 | 7.79 | 7.91 | 7.96 |
| p99 | 9.08 | 8.89 | 9.04 | 8.82 | 8.99 | 9.01 |
| longest | 22.5 | 16.9 | 16.8 | 15.9 | 17.0 | 16.8 |
| A pool of 200, all rebound | 21.5 | 14.3 | 22.1 | 13.7 | 21.5 | 13.5 |
| Cold start | 81.4 | 31.9 | 81.4 | 32.3 | 81.8 | 32.4 |
| New edge | 5.3 | 4.8 | 3.7 | 4.9 | 5.0 | 4.9 |
| Fullest box | 1.005 | 1.185 | 1.005 | 1.185 | 1.005 | 1.185 |
| Bucket requests a second during the deaths | 643 | 529 | 663 | 534 | 651 | 527 |
| Agent and guard, MB | 99 | 97 | 99 | 97 | 99 | 97 |
| Claims lost, healthy boxes sealed, promises broken | 0 | 0 | 0 | 0 | 0 | 0 |

In C1 the drill once fell 1.7 s behind its schedule. The single-death p99s overlap, so no gain is claimed there.
A quiet run of the same layout (782c480) took 467 requests a second and moved nothing. The baseline was not run through
outages, brown-outs or deploys at this size.

## The same, for release 0.2.0

Both sides were measured by the drill of 7bde72d, whose prober no longer congests itself. Two of the three runs of 7bde72d had a busy host, and in the second
the drill fell 2.7 s behind.

| | B1 | 7bde72d | B2 | 7bde72d | B3 | 7bde72d |
|---|---|---|---|---|---|---|
| 100 silent deaths, dark p99 | 9.19 | 8.69 | 8.93 | 9.09 | 9.05 | 8.94 |
| longest | 17.1 | 14.2 | 16.0 | 15.9 | 16.3 | 11.7 |
| A pool of 200, all rebound | 21.7 | 13.4 | 21.3 | 13.4 | 21.6 | 13.6 |
| Cold start | 81.6 | 20.8 | 81.3 | 23.2 | 81.3 | 23.0 |
| New edge | 6.2 | 2.4 | 5.9 | 25.4 | 5.3 | 4.0 |
| Failed requests of 330,000 | 11,728 | 12,979 | 7,779 | 9,360 | 9,767 | 11,790 |

Failed requests were higher in each pair. They probably follow which hot hostnames the seed kills, and three runs cannot tell that from a real cost.

Against 0.1.0, three runs each: witnessed p99 was 4.34 to 4.53 s and is 4.39 to 4.44 s, and a witnessed pool took 10.1 to 10.6 s and takes 9.9 to 10.0 s.
In `short-outages`, 0.1.0 failed about 14,500 reads a run, and served everything 2.8 to 4.7 s after the longer outages. 2d328b0 failed none, and took 1.6 to 1.8 s.

## The same, for release 0.3.0

All were measured by the drill of the newer side. The host was sometimes busy.

| | B1 | b604a89 | B2 | b604a89 | B3 | b604a89 |
|---|---|---|---|---|---|---|
| 100 silent deaths, dark p99 | 8.91 | 8.67 | 9.23 | 8.73 | 8.97 | 8.82 |
| longest | 16.6 | 11.2 | 16.8 | 10.7 | 16.1 | 10.9 |
| A pool of 200, all rebound | 21.4 | 13.4 | 21.5 | 13.4 | 21.8 | 13.3 |
| Cold start | 81.9 | 20.8 | 81.3 | 21.0 | 81.5 | 20.8 |
| New edge, the slowest | 6.7 | 3.4 | 5.8 | 2.6 | 5.0 | 3.0 |
| Failed requests of 330,000 | 8,146 | 11,810 | 10,178 | 11,213 | 11,437 | 10,909 |

Failed requests were higher than the baseline's in five pairs of six. That came from [which hot hostnames died](failed-requests.md).

| three runs each | 0.2.0 | 0.3.0 (5852315; b658d80 for outages) |
|---|---|---|
| Witnessed p99 | 4.48, 4.81, 4.29 | 4.36, 4.55, 4.47 |
| Witnessed pool | 9.9, 9.6, 9.7 | 9.6, 9.8, 9.9 |
| Bucket requests a second during those deaths | 354, 351, 366 | 432, 438, 442 |
| All served after a 12 s outage | 1.63, 1.75, 1.78 | 1.65, 1.58, 1.74 |
| After a 15 s outage | 1.62, 1.53, 2.03 | 1.48, 1.73, 1.63 |
| Longest read in a 5 s outage, the drill's surveys included | 0.09, 0.11, 0.05 | 0.42, 0.33, 0.07 |
| Bucket requests a second in `short-outages` | 462, 461, 459 | 482, 492, 490 |

The extra requests during deaths match the closer polls that now follow a departure. Those in `short-outages` were not traced.

## Where a silent death's time goes

On separate machines, at 8499e60, in seconds:

| step | median | p99 | what bounds it |
|---|---|---|---|
| Last beat to seal | 8.36 | 8.91 | The lease, a listing every 0.25 s, a read and a write |
| Seal to roster | 0.13 | 0.29 | One write |
| Roster to claim | 0.29 | 0.52 | The edge's read, its hint, the heir's read of the roster and of the binding, and one write |
| Claim to first success | 0.12 | 0.27 | The box's word, and probes that are 0.1 s apart |

The p99 is 1.1 s beyond the lease. What is left is seven bucket calls in a row. The tail beyond p99 was heirs that had died
unnoticed: see [the roster](roster-and-placement.md).
