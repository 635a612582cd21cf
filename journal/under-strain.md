# Healthy boxes under strain

Rule 27 says that recovery must not feed itself. Three drills broke it: [a lost site with witnesses](bugs/X21-stalled-edge-makes-every-box-beat.md), [a power cut](bugs/X20-power-cut-is-slow.md) and [a storm of crashes](bugs/N14-starved-fleets.md).
Real figures here are from four cores of a shared machine, at a load of 70 to 190, and each is one run. Trust the counts.

## An edge that stalls

Simulated, with `witness-lease=1s` and `ride-out`. A third of the boxes and one edge of three lose power, and the trouble begins 1.2 s later, with the claims. Beats count for 8 s, and include the seals.
The floor is the first row. These are a quarter of the reference fleet, with its slots and its throttle, at seed 7.

| trouble | beats | throttled calls | lapses | healthy boxes sealed | 99% served, s |
|---|---|---|---|---|---|
| None | 250 → 250 | 0 → 0 | 0 → 0 | 0 → 0 | 2.76 → 2.76 |
| An edge stalls for 0.4 s | 553 → 254 | 156 → 0 | 0 → 0 | 0 → 0 | 3.20 → 2.76 |
| For 0.8 s | 621 → 313 | 274 → 11 | 76 → 14 | 0 → 0 | 3.50 → 2.78 |
| For 2 s | 616 → 313 | 266 → 11 | 76 → 14 | 0 → 0 | 3.40 → 2.80 |
| Both edges stall in turn, six times for 0.5 s | 1,147 → 287 | 411 → 0 | 0 → 0 | 0 → 0 | 4.10 → 2.84 |
| 8 heirs stall for 1.3 s | 321 → 257 | 0 → 0 | 8 → 8 | **8 → 0** | 3.44 → 3.70 |
| 0.4 s, without `ride-out` | 266 → 251 | 0 → 0 | 0 → 0 | 0 → 0 | 2.68 → 2.78 |

The row with heirs is the witnesses' patience, and the others are the box's rules. All were taken before a stalled edge was taken back at its first vouch.
With all 600 boxes and that too, a stall of 0.4 s gave 998 beats, no throttled call and 2.56 s. It had given 2,126, 606 and 3.02 s. Without a stall there are 982 beats.

| option | verdict |
|---|---|
| Give a witness up later | Not built. That beat races with the seal of a box that is cut off, and has 0.4 s to spare. |
| Spread the further beats over a second or two | Not built. They would still meet the claims, and a box's turn comes within 4.2 s at no cost. |
| The warden gives heirs a grace | Not built. Their witnesses would have withdrawn for good, so each would need a new term and a beat. |
| A witness waits longer while the box's kernel still answers | Not built. It would spare every starved box, but drills stop processes to stand for a loss of power, and would measure the longer wait. |
| Patience for whoever was heard after the others fell silent | Not built. A site whose machines go over half a second would be late. The pool tells heirs from victims without a clock. |

## A store that is short of CPU

**The first guess was the wardens' stand-ins,** as [before](short-of-cpu.md). The simulator could not show the loop, since its store computes for nothing. In a real storm the agents' profiles were flat, and the store's was not:
85% of it was [TLS handshakes](bugs/N14-slow-store-is-buried-under-handshakes.md).

To isolate that, 120 boxes ran in one process, beside a store that signals let run for 15 ms in every 100. After 10 s the store was paused once, for 8 s.

| client | boxes with a beat in each 5 s after the pause | connections a second, at the end | sealed |
|---|---|---|---|
| 0.7.0's | 92, 47, 26, 7, 1, 0, 0, 0, 0 | about 600 | none, since no warden got through |
| Handshakes outlive their calls, a slow store keeps its connections, and a silent one gets few | 113, 107, 99, 96, 99, 111, 119, 120, 120 | 10 to 60 | 4 |
| **The same, but a handshake is awaited for 30 s and not 10, and a beat tries every 2 s** | 116, and then 120 | 1 to 25 | none |

The four had lost their places in the store's queue to the timeout, by the look of their logs. With 6 ms in every 100, the first two clients both collapsed, and the fleet was falling behind before the pause. The last was not tried so.

`crash-storm` ran at an eighth: 75 boxes, 1,024 hostnames, and an eighth of the traffic and the throttle, on four cores that also had the store, the edges and the drill.

| | before | only a silent store gets few handshakes | **all** |
|---|---|---|---|
| Boxes with a beat in the worst 10 s, of 75 | 0 | 0 | 43 |
| Lapses | 88 | 137 | 5 |
| Seals by wardens; incarnations that ended while their agent ran | 36; 39 | 22; 37 | 0; 0 |
| Times that a box went on warden duty | 186 | 250 | 22 |
| All rebound after the fault | 220 s | 215 s | 34 s |
| The 45 s and the 60 s | both broken | both broken | kept, the first with nothing to spare |
| Failed requests | 24,147 | 21,039 | 2,450 |
| Every hostname answered again | not in 230 s | not in 240 s | at 180 s |

The middle column lost because a trickle of answers kept ending the silence. The last also has the other changes of that hour, such as huge pages for the agent.

**The drill still fails,** since hostnames are dark when its 130 s end. The 75 starts need about 400 s of CPU, and the fleet at rest takes over half of the 4 cores, so they last until the 160th second.
Meanwhile an edge, and the drill itself, get no more of a core than any one box. The drill fell 68 s behind.

## A power cut

Simulated, with each start, call and handshake paid for. Kernels have run for 10 s, and agents start within 2 s of each other. Times count from the first, until 99% are served.

| | agents are up | before | former bindings are read once | and joiners poll less |
|---|---|---|---|---|
| 600 boxes, 25 on each 8 cores, two seeds | 13.6 | 25.1, 26.4; real ones took 25.5 | 25.5, 24.6 | 24.0, 23.5 |
| Their calls | | 42,170, 42,222 | 37,842, 37,571 | 33,215, 30,722 |
| Of those, throttled | | 8,377, 7,319 | 5,914, 6,238 | 3,342, 1,323 |
| 150 of those boxes, three seeds | 13.7 | 25.8, 24.9, 25.8 | 24.6, 24.2, 24.7 | not run |
| 150 with a core each | 6.2 | 17.9, 17.0, 17.0 | 16.7, 16.1, 16.6 | not run |

**Both changes were undone** (54858bc0, fde59b00 and b75fe3ca have them). `PowerCutTest.andSoIsAllOfIt` wants nine in ten of 8,192 slots back on their own boxes, which have their caches.
With both, 7,211 went home; with either alone, 7,340 and 7,278; with neither, 7,603. That is one seed, and why they go astray was not traced.

The second change ended a loop. Joiners polled the roster after 0.3, 0.6 and 1.2 s, which filled the throttle, which delayed the wardens who were to admit them. They then polled no faster than a tenth of the budget allows the whole fleet.
That at first applied to a fleet's first start too. It gave `FailoverCostTest` another trace, in which one death took 1.66 s against its bound of 1.6, and a first start has its own rule, so it was left out.

| suspect | finding |
|---|---|
| **The start** | 13 s on those machines, which is more than the target. A profile of one real start found no hot spot. The agent took 2.5 s and its guard 1.4 s, of which the compiler has 22%, the command line about 10% and the codecs' warm-up 10% of the agent's. |
| **The throttle** | The store is full from the first agent to the last claim, for 10 s. A box has 50 requests answered: 27 for its claims, 8 beats and seals, 4 reads of the roster, and the rest for its joining and the wardens' reading of that. |
| Former leases | One box in 25 lost power between a beat and its note of it, and watches for a lease. It joins while the last claims are made. |
| The roster's contention | Of 150 boxes, six were on duty. They lost eight writes, all after most had joined. |
| The first boxes claim everything | No: 80 to 98% of the slots went home. |

**What stands in the way** of 12 s, even with a core for each box, is 4.2 s of start and 10 s of requests. The claims alone need 5.5 s. Half of theirs are reads, which a copy of each binding on the box's disk would spare.

## A box that is starved

`k27-box-short-of-cpu-is-sealed` gives one box 0.4% of a core, and an idle agent needs about four times that. It still lapsed three times and was sealed, though 138 of 139 requests were answered. So [K27](bugs/K27-boxes-short-of-cpu.md) stays open.
A lease that grows with the lateness of the box's timers was not built. In the last storm above only two leases lapsed for that reason, and long leases make [other failovers late](bugs/heirs-die-in-turn-on-a-long-lease.md).
