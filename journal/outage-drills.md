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
- The 70 s outage of `bucket-outages` was not run.
