# A lost site and the container fleet, on many machines

[Later runs on quiet hosts](where-the-time-goes.md) took about half as long with containers, and with witnesses.

## The questions

One machine of 32 cores leaves two open.

1. **How long is a lost site dark when its 600 boxes are not short of CPU?** Their processes saturate that machine, where it takes [14 to 17 s](lost-site.md#in-turn-with-060). The simulator, in which computing is free, gives 7.9 s.
   The target is 8.5 s until all is served again, and 3.0 s with `witness=on witness-lease=1s ride-out=on`.
2. **What is the container fleet's dark time when each box has its own kernel?** The target is 9 s, or the app's start plus 5 s. On one machine the 30 boxes queue for [locks that a kernel has only once](kernel-locks.md),
   and 60ffebd0 gave 10.9 s at p50 and 37.7 s at p99.

The first needs about a third of a core for each box: 24 machines of 8 cores, three edges, and one for the store and the drill. The second needs 30 machines of 2 cores, three edges, and again one more.

## The method

`bench.machines`, on AMD EPYC VMs about 2 ms apart, through tunnels that use the VMs' own cores. The store had the reference profile, and was reached over HTTPS. One VM, the *hub*, held it and the drill.

**The VMs shared their hosts with others.** *Steal* is the share of the time in which a VM's cores waited for the host. It ran from 0 to 60%, and changed by the minute, so each run gives its hub's.
A first run of 0.6.1, at 38%, is void: it gave 24.43 s at p99. A quiet VM then became the hub, and those with the most steal became the site that is lost.

## A lost site

Each of 24 VMs had 25 boxes, each a process with its guard. Of 40,000 hostnames, one in five was probed, beside 2,000 requests a second. A partition took a third of the VMs and one edge, 16 s into the traffic, or 120 s with witnesses.
Each VM's fault counts from its last pulse. The runs alternated as shown, and *new* is e560063f.

| seconds | new | 0.6.1 | new | 0.6.1 | new | 0.6.1 | witnessed: new | new | 0.6.1 |
|---|---|---|---|---|---|---|---|---|---|
| Seed | 3093722154 | 3134810190 | 2859811694 | 3046112372 | 967425829 | 2648732694 | 158403981 | 2605111381 | 140996513 |
| Dark p50 | 7.84 | 17.65 | 7.60 | 14.26 | 7.89 | 12.47 | 4.34 | 4.23 | 19.22 |
| **Dark p99** | **9.01** | 25.52 | **8.90** | 24.39 | **8.82** | 23.86 | **5.96** | **7.42** | 27.28 |
| The true p99 is at least | 8.41 | 22.64 | 8.35 | 22.09 | 8.41 | 20.85 | 5.55 | 6.03 | 24.54 |
| The longest | 9.55 | over 29 | 9.27 | 25.70 | 9.03 | 25.50 | 6.93 | 8.10 | 29.07 |
| The last slot's claim | 8.74 | 9.36 | 8.67 | 9.53 | 8.74 | 10.91 | 6.35 | 6.05 | 7.94 |
| Bystanders' failed requests | 0 | 3 | 0 | 0 | 0 | 0 | 0 | 0 | 11 |
| Bucket requests a second: median; peak | 469; 2,348 | 903; 4,010 | 477; 2,117 | 812; 4,214 | 468; 2,281 | 798; 3,347 | 262; 3,935 | 264; 3,889 | 244; 4,964 |
| The hub's steal | 1% | 4% | 1% | 1% | 1% | 1% | 22% | 3% | 5% |

No run broke a promise or sealed a healthy box. In the failover the survivors' VMs were about 40% busy and the edges 55 to 75%, and a few VMs in each run lost 20 to 60% to steal.

**With CPU to spare, a site is dark for 8.8 to 9.0 s, where 0.6.1 takes 24 to 26 s.** That misses the target of 8.5 s, and is a second above the simulator. In the third run:

| step | p50 | p99 | the last |
|---|---|---|---|
| Last beat to seal, with a lease of 7.2 s | 7.54 | 7.81 | 7.87 |
| Fault to seal | 6.83 | 7.51 | 7.63 |
| Seal to claim | 0.55 | 1.21 | 2.23 |
| Fault to claim | 7.54 | 8.33 | 8.74 |
| Fault to an answer | 7.89 | 8.82 | 9.03 |

So 99% of the claims are in time, and the miss is the 0.3 to 0.5 s from there to an answer. That step holds the wake's read of the state, and the probes' own pace: 5,400 of them fall due within two seconds.
By the requests that failed or waited, the true p99 may be as low as 8.4 s. The last three slots were claimed 1.4 to 2.2 s after their seals. Why was not traced; the store's own stalls may be the cause.

**With witnesses, the target of 3.0 s is missed by a factor of two or more.** Half of the seals came by 1.4 and 1.8 s, and the last by 2.5 s. Claims then took 1.3 to 1.4 s more at p50, and 3.5 to 3.7 s at p99, since the store throttled about 1,600 calls between the 2nd and the 4th second.
The 2,730 claims alone would nearly fit. But in the first run the 400 survivors wrote 2,197 beats in five seconds, where about 500 were due:

| what a beat changed | beats |
|---|---|
| Its witnesses, one of which was lost with the site | 608 |
| Else the short lease, which grew since vouches came late | 161 |
| Else the number of slots | 873 |
| None of those | 555 |

The next step is to keep those beats out of the claims' way. The witnessed fleets were also still rebalancing when the site fell, which moved 251 to 502 other hostnames.

### A power cut of every box

One run of e560063f killed all 600 boxes, and started them 10 s later with their disks (seed 1251411872). **It failed, and its timing is void.** The hub lost 30 to 60% to steal throughout, and 25 agents starting together kept each VM's 8 cores full for 10 to 15 s.
The store then carried at most 2,300 requests a second, and some calls could not even connect. Half of the probed hostnames were not served 55 s after the restart, and 26 healthy boxes were sealed.
It broke `deaths_known_in_45s`, and no other promise: one old incarnation was sealed 47.5 s after its last beat, 10 s of which no box ran. At least 487 agents sealed their own predecessors. The run was not repeated, so the target of 12 s is still measured only in the simulator.

## The container fleet

[The same fleet](../testing/fleet/README.md#on-separate-machines) as on one machine: 900 apps, the same images, databases of up to 64 MiB, 1,000 requests a second, a store throttled to 2,500, and a death every 15 s.
Each box had one core and 3.5 GiB of a VM with two cores. The hub also held the registry, and its disk had no room for larger volumes. Two things differ. HAProxy relays all that enters or leaves a box, on the VM's other core.
And a dead box is silent for its 10 s, where on one machine its connections are reset at once.

| | cd192c9f | 5f429304 | 5f429304, longer | e560063f, witnessed |
|---|---|---|---|---|
| Seed | 418230771 | 418230771 | 905512837 | 260947118 |
| Deaths; orphans | 40; 1,449 | 40; 1,393 | 70; 2,477 | 30; 1,090 |
| **Dark p50; p90; p99** | 9.03; 25.42; never | **8.11; 16.14; 43.72** | 9.24; 19.18; 39.59 | 6.70; 12.21; 24.24 |
| Over their target | 49% | 38% | 50% | 82% |
| Orphans that never came back | 17 | 0 | 1, which saved just after the end, at 41.8 s | 0 |
| Bystanders' failed requests | 32,836 | 1,039 | 15,226 | 1,846 |
| Healthy boxes sealed | 0 | 0 | 0 | 1 |
| Databases found whole, of 450 | 445 | 450 | 450 | 450 |
| The hub's steal | 19% | 22% | 43% | 2% |

No run broke a promise. No database was found damaged; the five missing above were not confirmed either way. "Bystanders" includes orphans that were still dark 5 s after their claim.
One more run, at e560063f, was stopped unjudged after 145 s, to make room for the longer one.

**A kernel for each box does not meet the target. The first deaths come near it, and then the fleet decays.**

| deaths | cd192c9f: p50; p99; over target | 5f429304 |
|---|---|---|
| 1 to 10 | 7.48; 15.75; 11% | 7.43; 14.26; 8% |
| 11 to 20 | 8.71; 27.61; 45% | 7.83; 24.27; 30% |
| 21 to 30 | 10.38; 56.75; 59% | 9.77; 131.63; 55% |
| 31 to 40 | 16.61; never; 80% | 10.05; 53.25; 58% |

On one machine, ten deaths gave 9.4 s and 25.5 s at 27592fe1, with 57% over target. So the shared kernel did cost much, but runs of ten deaths had hidden a larger problem.

**Empty boxes fill more slowly than deaths fill the others.** Deaths made about 130 orphans a minute, and rebalancing moved 26 apps a minute. All boxes began near 68% of their memory.
After ten minutes 18 were over 88%, and 8 under 35%. Full boxes inherit little, so a late death's 48 orphans went to 5 boxes, where an early one's 30 went to 20. Those heirs were new, and had to unpack several bases on the core that also starts the apps.
5f429304 lets a new box take several apps at once. That gave 48 moves a minute, and every orphan came back, but the boxes ended as uneven: 17 over 88%, and 7 under 35%.
Its worst heir began ten fetches, and finished the first after 88 s; that VM lost 30% to steal. In both runs every slot was claimed within 8.1 s.

The longer run's hub was too short of CPU to trust its timings, but it shows that the decay levels off: from the 11th death on, each ten had a p50 of 8.5 to 11 s.
Nearly all its bystanders' failures were of one busy app, which once took 68 s to load. One app was held back as the likely cause of three deaths that the schedule had made, and 17 times a box logged that an app's early run was lost. None of these was traced.

**With witnesses, the claim comes at 1.1 s,** and the median orphan runs at 1.9 s, has loaded at 6.4 s and saves at 6.7 s. Nearly all that is lost is in starts that share the heir's core, with no lease left to hide them.
All but six of the bystanders' failures were `overloaded` answers of the busiest app, which was orphaned twice. The healthy box was sealed when its whole VM stood still for 4 s, with both cores in the kernel. Why is not known.

## Not measured

- 100 deaths, databases over 64 MiB, or deaths further apart than 15 s
- The container fleet with 0.6.1, with a lost site, or without witnesses on a hub that lost nothing to steal
- Delays between sites
