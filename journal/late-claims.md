# Claims that come late

Figures are simulated unless they say otherwise. Times are in seconds.

## A stall taken for a brown-out

A site's loss at 3,000 boxes took 31.6 s on real processes, where the simulator had said 17.1.

**A wrong guess.** Throttling was blamed, since the store had refused 19,215 requests. Its log shows more. From the sixth second after the first seals, it stored no claim for one second,
and then for two. In the witnessed run the gaps were of one, three and eight seconds. Claims crawled for about 15 s after each. We read the gaps as stalls of the store, whose machine was busy.
The simulator's store had outages and throttles, but could not stall. It now can: requests wait, and then reach the throttle together.

One late answer lifts a box's average latency above 300 ms, and the bucket then counted as slow. A wait of 2 s also counts as an outage, after which a slow bucket is left to the polls for 15 s.
That cut the fleet's claims from 1,360 requests a second to 150. A box then makes a call every few seconds, so its average was slow to fall again.

The model is a fifth of the growth size: 600 boxes, 1,638 slots, and a budget and a store of 600 requests a second. A pool dies. Half way through its claims, the store stalls for 1.3 s and then for 2.7 s.
Each cell is the time until all is rebound, over the same five seeds, or three where marked.

| | with the stalls | without |
|---|---|---|
| Before | 29.9 to 33.0 | 19.3 to 21.1 |
| Only a slow bucket is left to the polls, alone (three) | 30.4 to 32.9 | |
| One prompt answer rules out a brown-out, alone (three) | 25.3 to 25.9 | |
| Both | 24.6 to 25.1 | 19.3 to 21.1 |
| And boxes that are behind catch up unless the bucket is slow too | 24.3 to 25.1 | 19.6 to 21.5 |
| **And a prompt bucket is asked for the share of calls that it accepts** | 22.4 to 24.0 | 18.2 to 19.4 |

The last row replaces a switch, which cut the rate to a third for 5 s after any two refusals in a row. The square of the share gave 25.2 and 26.8 with the stalls, and its fourth power 27.9 and 28.6 (two other seeds).
A store that is prompt, but has a third of its capacity, rebinds a pool of 600 boxes in 20.2 and 20.4, against 20.0 and 20.3 with the switch. Under both it refuses about half of all calls meanwhile, and no live box was sealed.

A slow bucket is paced as before, so the sum of the deadlines stands.

The simulator at the full size, and real processes at a fifth of it, agree:

| all rebound | before | after (4ad79c8) |
|---|---|---|
| Simulated: 3,000 boxes, 8,192 slots, the same stalls, one seed | 30.1, with 21,247 requests refused and 15 slots handed over | 23.8, with 20,680 refused and none handed over |
| The same with `witness=on witness-lease=1s` | 26.0 | 16.0 |
| Real processes, seeds 8101 to 8103 (before: ee5abff) | 26.2, 30.7, 30.3 | 21.2, 26.3, 23.0 |

The drills alternated on a dedicated VM of 32 cores, with 600 boxes, 100 to a process, 1,638 hostnames, 3 edges, 800 requests a second, `budget=600` and a store that took 600. A pool lost power, and 12 s later
`slow_bucket` added 2.7 s to every box's calls for 2 s. No promise broke, no healthy box was sealed, and only the victims' hostnames moved.

On separate VMs, 2,994 boxes were then run [as before](release-measurements.md#the-growth-size-on-separate-vms), once, with the product of 4c6999f (seed 8231):

| | 22 deaths: dark p50 / p99; lost | site: all rebound | site: dark p50 / p99; lost | all bound | bucket requests a second; throttled in all |
|---|---|---|---|---|---|
| Before (24 deaths) | 9.16 / 11.13; 0.81 | 31.6 | 13.7 / 29.2; 9.80 | 59.9 | 1,674; 19,215 |
| After | 8.65 / 10.49; 1.24 | **18.7** | 13.0 / 16.8; 3.58 | 51.5 | 1,628; 1,516 |

No promise broke, no healthy box was sealed and no bystander failed. 29 hostnames moved from a healthy box. Whether this run's store stalled was not looked at, and its machine never saturated,
so some of the gain may be luck. The witnessed run was not repeated.

**What is left.** The store is full for most of a site's failover, and heirs' reads of the roster take a large part of it. The targets of 18 s, and 10 s with witnesses, need fewer requests and not better pacing.
Serving after an outage is not touched: it needs no claim. The simulator has all 600 boxes serving 1.4 s after the return, so it does not show what takes 3.2 to 5.9 s on real processes.

## Missed deadlines

| seeds | cause | change |
|---|---|---|
| 76500077, 73500161; probably 73500175 | An heir's calls take 5 s or more. It still beats, so it keeps its share. | It says `probation` while it lags and has claims to make, and a member on probation gets standbys. |
| 73500170, 73500262, 75500156, and 76500077 again | A standby left a slot that had never had an owner to its silent first heir, however long that slot had waited. | It waits only until the slot is 20 s old. |
| 76036896 | A lapsed box had to read the roster within what one vouch allows, which was 0.25 s. In a brown-out it never served again. | The vouches must have no break during the read. |
| 74099201 | A commit's reply was lost and an operator wrote over it, so it was written twice. | The same states in a later version of the same generation settle it. |

Any change redraws a seed's latencies, so a seed that passes proves little. `LateClaimsTest` and `CommitCostTest` script each cause, and those tests failed before.

For the slow heir there were three options. Only the last was built.

| option | weakness |
|---|---|
| It claims faster, having met no throttle | A store that is overloaded may only slow down, and every box would then press harder. |
| It says `unwell` | It also gives up what it serves well. If the whole bucket lags, each heir in turn does so. |
| **Standbys** | They can take only orphans, so a false alarm costs reads. An orphan that one takes moves again when the heir recovers. A warden that lags too names none. |

In a brown-out the last of 600 boxes learnt of a death up to 5.3 s after the roster said so, and later than 4.5 s in 2 deaths of 24. Its polls were a whole period apart, plus the slow read.
With the read counted in the period, the longest of 18 was 3.7 s.

**Not mended.**

- 75057746 and 75059785: the store's clock steps back by two minutes just before a box's last beat. That looks like a beat that was put back, which must be watched for 20 s. Sealing sooner would be unsafe if it had been.
- 73500216: nearly all of 600 boxes are dead when an outage ends in a brown-out. The few that are left read and seal 256 beats at a time, and the last seals come about 15 s after the return.
- In 75500156, seven boxes were standbys for nearly every slot, because all others were late just then. In one draw they took over 40 s to claim them. Why they were so slow was not traced.

## Campaigns

At bd3ac0a, 10,000 small seeds (from 78000001) and 85 reference seeds (from 78500001) had no failure. Nor had 88 reference seeds (from 77500001) of a run that was stopped early, on the protocol of 4ad79c8.
Up to 2% of reference seeds failed before, so these 173 do not show that none does now.

On the protocol of dae302d, 10,000 small seeds (from 79000001) had no failure. Of 48 reference seeds (from 79500001; two more were stopped unfinished), **79500009 missed `ReboundIn60`, and is not mended.**
It has 16,384 slots. One site is cut off, a brown-out begins, and as that site returns a second is cut off and every edge dies. A box that has just rejoined is the heir of an orphan from the first cut.
It spends its few calls a second on slots that are still held by others: 26 of its last 28 tries. Nothing tells it which of its slots are orphans. Trying those first, or not giving unclaimed orphans
to a newcomer, should mend it; neither was built.

All 33 planted bugs were caught. The new fault redrew the seeds, and `03-leftover-inherited` is now first caught by seed 4412, so the search goes to 10,000 seeds and not 3,000.
