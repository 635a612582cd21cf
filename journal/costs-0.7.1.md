# What the fixes cost, against 0.7.0

f44ca786 and the new code took turns on a 32-core AMD EPYC VM with 128 GiB that ran nothing else. Every run is given, in order, and both had the same seed in each pair.
These runs show no cost, but they are too few and too small to rule out one of a few tenths of a second. Fixes after the commits named here are not in them.

## The container fleet, at c1ecc0b2

`LAMPLIGHTER_SEED=N bin/container-fleet small`, with the seeds 7101 to 7103: three deaths among 5 boxes with 40 containers. Every run exited 0. None broke a check, sealed a healthy box or saturated the VM.

| | 0.7.0 | new |
|---|---|---|
| Orphans | 26, 27, 24 | 22, 21, 26 |
| Dark time, p50 (s) | 7.54, 7.84, 7.28 | 6.67, **7.91**, **7.63** |
| p90 | 10.47, 11.24, 9.85 | 8.35, 9.95, **10.31** |
| p99, which here is the longest | never back, 12.06, never back | 10.89, **12.24**, never back |
| From a death to the claim, p50 (s) | 7.19, 6.42, 6.70 | 6.12, **6.98**, **7.18** |
| Missed their targets (%) | 11.5, 25.9, 12.5 | 0, 23.8, 11.5 |
| Victims' failed requests, of 12,000 | 25, 17, 30 | 8, 15, **35** |
| Bystanders' failed requests | 9, 0, 14 | 0, 0, 14 |
| Databases found whole, of 20 | 20, 20, 19 | 20, 20, 19 |
| Bucket requests a second | 47, 47, 48 | 47, **49**, **49** |
| The VM's CPU time (s) | 645, 688, 560 | 592, 625, 626 |
| The VM's wait for its host's cores (s) | 0.5, 10.1, 0.7 | 0.2, 0.3, 1.6 |

Bold figures are worse than their pair's. The median p50 is 0.09 s worse, and within 0.7.0's range.

In three runs, one of them with the new code, an app was still dark at the end, which the drill counts as 120 s. It was [held back](harmful-apps.md) as the likely cause of deaths, though the drill's power cuts are random.
The bystanders' failures were all 503 `held-back`: of app-17 with seed 7101, and of app-14 with seed 7103 in both builds.
The one database that was not found whole is probably that of an app that was held back. A damaged one would have failed the run. Nobody looked further.

## Silent deaths and a lone write, at 7f8cea4e

Three commands ran at once on another VM, each on cores of its own and with a limit of 103 s. That limit was too short, so some figures are missing. The seeds were 7201 to 7203.

```
jq '.pools={"dc":20,"cloud-a":20,"cloud-b":20} | .hostnames=4000 | .traffic.rps=200 | .duration_s=42
    | .events[0].target.count=10 | .events[0].spread_s=22' scenarios/headline-short.json >s.json
taskset -c 14-31 testing/isolated bin/lamplighter drill s.json --out out/run --seed N
taskset -c 0-5 python3 -m bench.volumes lone
VOLUME_SIZES=1024 taskset -c 6-13 python3 -m bench.volumes wakes
```

| | 0.7.0 | new |
|---|---|---|
| Dark time after 10 deaths among 60 boxes, p50 (s) | cut off, 7.16, cut off | 7.31, 6.79, 7.29 |
| p99 | cut off, 13.30, cut off | 7.98, 12.77, 12.36 |
| Longest | cut off, 14.65, cut off | 14.20, 13.27, 14.71 |
| Failed requests, of 8,400 | at least 7, 6, at least 15 | 3, **7**, 13 |
| Bucket requests a second | cut off, 154, cut off | 155, **155**, 159 |
| A lone write, p50 (ms) | 54, 55, cut off | **56**, 54, 57 |
| p99 | 196, 248, cut off | **211**, 221, 258 |
| Its requests | 1.03, 1.04, cut off | 1.03, 1.03, 1.03 |
| Its CPU in the keeper (ms) | 4.3, 4.0, cut off | 4.3, 3.8, 3.8 |
| The VM's wait for its host's cores (s) | 39, 2, 311 | 6, 5, 1 |

No drill that ended broke a check, failed a bystander's request or sealed a healthy box. The two that were cut off are those in which the VM waited longest for its host, so only one pair of drills can be compared.
The longest dark times of both builds were not looked into. A lone write's p99 missed its target of 220 ms in one of two runs of 0.7.0, and in two of three new ones.

`wakes` printed no figure within the limit in any run of either build, so a bulk write was not measured. Nor was the headline at its full size.
