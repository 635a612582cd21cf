# Counting failed requests, and 0.3.0's figures

**Problem.** The headline came from a demo app at light load, with one total for failed requests. That total was higher for 0.3.0 than
for [the baseline](baseline.md) in five pairs of six, and nobody could say why.

Unless marked, each run had one 8-core AMD EPYC VM to itself, on a shared host. Victims of single deaths were processes with guards, and other boxes
shared processes, 200 to each. One drill measured every release, with its own store. Times are in seconds.

## Does 0.3.0 fail more requests than the baseline?

No. Under Zipf 1.1 the hottest of 40,000 hostnames has a seventh of the traffic, and a seed does not fix which box gets it. So the drill now also
gives the traffic of the slots that were hit. Failures divided by that are the seconds of it that were lost. This is `deaths-then-pool`:

| seed | 101 | 102 | 103 | 104 |
|---|---|---|---|---|
| Failed of 330,000: baseline | 10,816 | 12,714 | 36,666 | 13,019 |
| 0.3.0 | 11,215 | 12,398 | 16,324 | 12,892 |
| Victims' requests a second, 100 deaths: baseline | 363 | 217 | 252 | 294 |
| 0.3.0 | 342 | 252 | 850 | 692 |
| Seconds lost, 100 deaths: baseline | 8.10 | 8.04 | 8.19 | 8.05 |
| 0.3.0 | 7.92 | 7.89 | 7.41 | 7.93 |
| Seconds lost, a pool: baseline | 10.8 | 12.4 | 15.2 | 11.0 |
| 0.3.0 | 9.9 | 11.0 | 12.2 | 11.4 |
| Seconds with the machine saturated: baseline | 5 | 15 | 40 | 39 |
| 0.3.0 | 4 | 7 | 22 | 12 |

On single deaths 0.3.0 failed 81% more requests in all, had 90% more traffic on its victims, and lost less of it on every seed. In the baseline's
seed 103, the saturated machine sealed two healthy boxes and failed 21,920 bystanders' requests. An earlier try of the baseline's four, also saturated
at times, gave 11,152 and 14,974 failures on seeds 101 and 104, over 42,000 on 102, and on 103 did not get every hostname bound.

## 0.3.0 on fixed seeds

Seeds count up from 101. Dark times are pooled. "Lost" is as above.

| scenario | runs | dark p50 / p99 | victims failed; lost | bystanders failed | also |
|---|---|---|---|---|---|
| `deaths` | 2 | 7.76 / 8.74 | 4,224; 8.68 | 0 | |
| `deaths-then-pool`, singles | 4 | 7.89 / 9.06 | 16,482; 7.72 | 0 | |
| `deaths-at-peak` | 2 | 7.72 / 10.72 | 1,510; 8.65 | **21,584** | 70% of 5,483 and of 3,823 requests a second |
| `app-mix-deaths` | 3 | 8.91 / 12.27 | 8,452 and 205 long; 7.84 | 0 | 8.04 / 10.97 beyond the app's start |
| `crashes-then-site`, crashes | 2 | 1.03 / 2.60 | 77; 0.95 | 0 | |
| The same, the site and its edge | 2 | 10.40 / 14.99 | 15,437; 9.96 | 0 | All rebound in 15.2 and 13.1 |
| `site-loses-bucket` | 1 | 10.04 / 12.98 | 2,374; 3.44 | 0 | All rebound 18.4 after the cut |
| `unreachable`, ten boxes | 1 | 18.06 / 23.09 | 474; 17.8 | 0 | |
| The same, a pool for 45 s | 1 | 27.39 / never | 30,485; 39.3 | 2,211 | 1,887 samples were never back |
| `quiet-then-brown-out` | 1 | | 0 | 0 | 439 bucket requests a second; cold start 20.6; new edge 3.1 |
| `deaths-in-commit-storm-small` | 1 | 34.4 / never | 233 reads | 23 reads | **A promise broke:** deaths were still unknown after 45 s. Two healthy boxes were sealed. |
| `app-mix-deploy`† | 2 | | 32 long | 14 long | Reads in a handover: 7.0 and 8.1 at p99 |
| `app-mix-crashes`† | 1 | 2.53 / 6.54 | 357 and 42 long; 0.90 | 8 long | |

† The machine was saturated for a third of the run or more, so the times are upper bounds.

On separate machines, with every box a process with its guard, in three sites 3, 20 and 60 ms from the store. Machines were destroyed, one run each:

| | reference | growth (30,000 hostnames asked for, 4,000 requests a second) |
|---|---|---|
| Single deaths: dark p50 / p99; lost | 7.81 / 8.92 over 12; 8.14 | 11.98 / 13.57 over 26; 11.94 |
| A site with its edges: all rebound; lost | 13.05; 9.16 | 25.67; 16.73 |
| Bystanders failed, promises broken | 0, 0 | 0, 0 |

## What failed in the instrument

- **600 boxes saturated 8 cores.** With 50 to a process, each process spent some 45 s of CPU in its first two minutes, and the drill fell 2 to 37 s behind. With 200 to a
  process, only the quick compiler and a larger first heap, the machine was a third idle, and gave a p99 of 8.75 s. An idle 32-core machine with a process for each box had given 8.67 to 8.82.
- **Some scenarios still do.** `outages`, `deploy` and the full `deaths-in-commit-storm` saturated 8 cores for half the run or more, and in `outages` 0.3.0 then sealed 75 and 2 healthy boxes.
  Three drills at once on 32 cores broke no promise, but each fell over a second behind. Give those scenarios a large machine, one at a time.
- **Edges started on one core never warmed up.** Their peak read 1,965 requests a second. Warmed on all cores and then confined, it is 8,500 to 11,800.
- **That peak could not be kept up.** It was taken with 192 reads open, which lets an edge batch. At a fixed rate of 70% of it, the edges built a backlog that they never cleared, and the drill fell
  11 to 18 s behind, with full probing or a sixth of it. The peak is now the highest fixed rate that holds for 3 s, and the drill stays within 1 s.
- **Probes killed apps.** One every 100 ms through each edge piled up while an app started, and 0.3.0 took the overflow of a listen queue for a crash. That is a fault of 0.3.0's, but the
  load was the drill's. Probes beside an open one now back off.
- **Brief probes cannot time a hold.** Those for a silent box gave up after 2 s. An edge that holds requests would have seen only abandoned ones, so each now waits as a client would.
