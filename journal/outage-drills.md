# 600 boxes through outages and a brown-out

Does an outage seal a healthy box, or move a slot, when every box is a process with its guard? Each run is `scenarios/outages.json` with the two events of `scenarios/brown-out.json` added at 120 s, and a
`duration_s` of 195. The releases ran in turn on a 32-core AMD EPYC VM that ran nothing else, with `bin/lamplighter drill FILE --seed fresh`. 0.4.0 is 232dafc, and 0.5.0 is 8fab2cf.

**No run sealed a box, moved a slot or broke a promise,** and no box called itself unreachable or unwell. That holds for 0.4.0 too, so these runs show that the fixes to outages do no such harm, and not that they work.

| release | seed | failed of 390,000 | 5 s: reads that waited | 15 s: reads failed; all served again, s | 26 s: the same | bystanders' failures | saturated, s |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 749170131 | 8,352 | 1,184 | 0; 4.46 | 7,940; 10.05 | 0 | 5 |
| 0.5.0 | 831753485 | 8,144 | 1,337 | **13**; 5.22 | 7,701; 6.12 | 0 | 2 |
| 0.4.0 | 245673147 | 7,490 | 946 | 0; 3.30 | 7,083; 5.90 | 0 | 3 |
| 0.5.0 | 927817081 | 7,726 | 394 | 0; 4.04 | 7,360; 5.56 | 0 | 2 |
| 0.4.0 | 79372420 | 8,453 | 544 | 0; 3.75 | 8,085; 6.79 | 0 | 3 |
| 0.5.0 | 924174524 | 9,521 | 946 | **20**; 4.90 | 9,092; 8.81 | **85** | 2 |

- Nine failures in ten or more are 503 `overloaded`, in all runs but the last, which has 88%. A 26 s outage at 2,000 requests a second is more than the edges may hold, and longer than they hold any.
- **0.5.0 did worse after the 15 s outage:** about a second slower at the median, and two runs failed reads where the target is none. The last run also gave 151 `box-silent`. Neither was traced, since the logs were not kept.
- Hundreds of reads wait in the 5 s outage with either release, where earlier runs had 2 to 27. That was not traced either.
- The 70 s outage of `bucket-outages` is [below](#outages-of-12-s-and-70-s).

## The 15 s outage again, after silent deaths

The same machine and fleet, with 0.5.0 at d438075, after the rework of [F55](bugs/F55-throttled-writes-seal-live-boxes.md). Each run is `outages` cut to 105 s: from 15 s on, 25 boxes lose power within 35 s, and the 15 s outage comes
at 70 s. No run broke a promise, sealed a healthy box, moved a slot without cause or failed a bystander's request.

| release | seed | dark p50 / p99 / max, s | victims' failed reads | write p50, ms | gets a second | outage: reads failed; all served again, s | cores waited for the host, s |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 837542827 | 6.97 / 7.96 / 10.13 | 23 | 96 | 154 | 0; 5.74 | 498 |
| 0.5.0 | 424200937 | 6.92 / 7.65 / 8.01 | 14 | 79 | 247 | 0; 3.27 | 337 |
| 0.4.0 | 292410864 | 6.94 / 7.56 / 7.86 | 18 | 100 | 144 | 0; 2.34 | 539 |
| 0.5.0 | 286404162 | 6.93 / 7.75 / 9.57 | 11 | 78 | 250 | 0; 2.96 | 3 |
| 0.4.0 | 454462030 | 6.76 / 7.80 / 7.91 | 34 | 78 | 151 | 0; 2.50 | 12 |
| 0.5.0 | 249797750 | 7.11 / 7.72 / 9.92 | 134 | 83 | 245 | 0; 2.21 | 3 |

- The difference after the outage did not repeat. That does not say whether it was noise or has been fixed, since the code and the scenario both differ.
- The 100 more gets a second are the owners' checks of their bindings ([K15](bugs/K15-owner-discards-the-only-copy.md)). Puts and lists are the same.
- The first three runs shared their host, so 0.4.0's slower writes there are no gain of 0.5.0's.
- 112 of the last run's failures came within two seconds, so they are probably one hot hostname's.

## Outages of 12 s and 70 s

`scenarios/bucket-outages.json` kills the store for 12 s, and then for 70 s. The releases ran in turn, with 600 boxes on the same kind of machine and `--seed fresh`. 0.5.0 is edf9ee5.
The first run of 0.4.0 hit a limit of 330 s and left no figures. None of the other five broke a promise, sealed a box, moved a slot or failed a read in the first outage.

| release | seed | failed of 360,000 | 12 s: reads that waited; all served again, s | 70 s: reads failed | bucket requests, median second | saturated, s |
|---|---|---|---|---|---|---|
| 0.5.0 | 560344802 | 100,789 | 18,755; 4.96 | 98,493 | 665 | 4 |
| 0.4.0 | 519529428 | 100,687 | 18,337; 4.09 | 98,422 | 566 | 4 |
| 0.5.0 | 976177615 | 100,265 | 20,065; 5.41 | 98,055 | 680 | 3 |
| 0.4.0 | 101908265 | 100,629 | 17,974; 4.79 | 98,344 | 587 | 2 |
| 0.5.0 | 728873056 | 100,892 | 25,244; 6.50 | 98,587 | 683 | 1 |

- **After the first outage, every run of 0.5.0 was slower to serve again than either of 0.4.0,** and more reads waited.
- A whole run used 5,944, 6,130 and 6,215 CPU-seconds with 0.5.0, against 5,566 and 5,575.
- The time to serve again after the second outage was not captured.
