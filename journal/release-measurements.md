# Measuring 0.4.0 against 0.3.0

Every run of the last hour before the release, good and bad. Times are in seconds. The code was still being mended, so each run names its commit.
0.3.0 is d75c0c7. One drill, of the newer commit, measured both. Every seed was fresh.

The machines were VMs on shared hosts. Their speeds differ by up to a factor of two, and some had CPU time stolen by their host.
"Lost" is the victims' failed requests divided by their traffic: see [failed-requests.md](failed-requests.md).

## The reference size, on separate VMs

Each fleet had a hub of 8 cores (the store, with its reference profile, and the drill), an edge of 4 cores in each of three sites, and nine VMs of 8 cores with 59 to 67
boxes each. Sites were 3, 20 and 60 ms from the store. There were 593 to 603 boxes, each a process with its guard, 40,000 hostnames and 2,000 requests a second.
Each single victim had a VM of its own. A death destroyed the VM. After the single deaths, the farthest site was destroyed with its edge.

Four fleets ran side by side, three times over, and the settings changed machines between runs. One hostname in five was probed. In the third run, 0.4.0's victims died two at a time.
**No run broke a promise, lost a claim to a race or failed a bystander's request.**

| | commit | seed | deaths | dark p50 / p99 / max | lost | site: all rebound | site: dark p99; lost | all bound after the import |
|---|---|---|---|---|---|---|---|---|
| Default | 6df9c19 | 7201 | 13 | 7.02 / 7.93 / 8.02 | 0.93 | 9.18 | 9.09; 1.18 | 14.4 |
| | 5dfa36b | 7214 | 18 | 7.12 / 8.19 / 8.28 | 1.10 | 11.44 | 10.23; 1.27 | 19.1 |
| | d575f04 | 7221 | 68 | 7.20 / 8.11 / 10.86 | 0.83 | 8.83 | 8.82; 1.17 | 16.7 |
| | **pooled** | | **99** | **7.16 / 8.13 / 10.86** | **0.85** | | 9.75; 1.20 | |
| 0.3.0 | | 7202 | 14 | 7.95 / 8.72 / 8.80 | 8.13 | 12.92 | 12.14; 9.76 | 22.8 |
| | | 7213 | 22 | 8.13 / 9.18 / 9.27 | 8.34 | 13.09 | 12.12; 9.69 | 23.5 |
| | | 7223 | 34 | 8.26 / 9.16 / 10.40 | 8.34 | 13.07 | 12.24; 9.69 | 24.0 |
| | **pooled** | | **70** | **8.16 / 9.15 / 10.40** | **8.32** | | 12.15; 9.72 | |
| `orphan-wait=15s retry-reads=on` | 5dfa36b | 7212 | 17 | 7.17 / 8.13 / 8.24 | 0.01 | 9.92 | 10.04; 0.42 | 18.9 |
| The same, with `witness=on witness-lease=1s` | 6df9c19 | 7203 | 12 | 1.47 / 1.69 / 2.06 | 0.04 | 4.00 | 4.07; 0.37 | 18.0 |
| | 5dfa36b | 7211 | 20 | 1.43 / 1.94 / 1.97 | 0.02 | 8.47 | 4.16; 0.38 | 21.2 |
| | d575f04 | 7222 | 68 | 1.47 / 1.91 / 2.10 | 0.03 | 4.55 | 3.88; 0.36 | 23.2 |
| | **pooled** | | **100** | **1.47 / 1.90 / 2.10** | **0.03** | | 4.07; 0.37 | |
| 0.3.0, `witness=on` | | 7204 | 15 | 3.95 / 4.31 / 4.38 | 4.24 | 19.21 | 18.73; 6.19 | 20.7 |

- **Both dark times miss their targets:** 8.13 against 8.0, and 1.90 against 1.5. Allowing for the gaps between probes, the true figures are at least 7.99 and 1.78.
  A witnessed seal comes about 1.0 s after the death. The roster, the claim and the first request, across sites, take the rest.
- **Single deaths lose 90% less of their victims' traffic than with 0.3.0,** and a site 88% less.
- **With `orphan-wait` and `retry-reads`, no read through a live edge failed,** in 117 deaths and four sites. The longest read took 10.0 s by default, and 3.6 s with witnesses (seeds 7211 and 7222).
  Single deaths failed 7 writes. What a site "lost" with these settings is reads sent to its dead edge in the second before the drill avoided it, and writes.
- **One site in three missed its target,** in each table. Why was not traced.
- Median bucket requests a second, commits and failovers included: 569 to 616 by default (0.3.0: 548 to 557), and 315 to 320 with witnesses (352). The fullest box held 1.03 to 1.05 times the mean (1.16 to 1.21).
- "All bound" is when `status` first said so, which is a second or two late.
- **A starved VM moves slots.** In 7214 the host took 30 to 56% of one VM's CPU. Before any fault, eight of its boxes gave up 108 slots as unreachable. With the rebalancing that followed, 1,041 hostnames moved, and reads in those handovers took 15 s at p99.
- **With `witness-lease=1s`, healthy boxes were sealed while fleets started,** when each VM launches some 60 JVMs and then imports: 0, 1 and 2 in these runs, and 17 in the ten-minute outage's fleet, which had that starved VM. None was sealed after time 0.
  The start also stretches the stated leases, to 1.25 to 1.5 s at the median, for two minutes. Only in 7222 did every death come after that.

### Outages

Seeds 7221 and 7223 began with these, and the first death came a minute after the last. No read failed, and nothing moved.

| | all served again: d575f04 | 0.3.0 | reads that waited | 0.3.0 | writes failed | 0.3.0 |
|---|---|---|---|---|---|---|
| Store paused for 5 s | 1.6 | 0.4 | 27 | 19 | 0 | 0 |
| Paused for 15 s | 4.5 | 2.8 | 22,850 | 18,745 | 35 | 0 |
| Killed, and away for 22 s | 4.6 | 4.8 | 35,618 | 34,382 | 166 | 173 |

The target of 2 s is missed by both, and 0.4.0 was the slower after a pause.

### Ten minutes without the store

d575f04, seed 7224: 603 boxes with all five settings, `ride-out=on` among them. The store was killed for 601 s. **1,952 of 1,237,169 reads failed, which misses the target of none.** All was served again
4.35 s after the store's return, no box was sealed, and no promise broke. Writes failed, as they must.

This fleet had the starved VM. Just as the store died, a box there was handing its slots over as unreachable. One slot had been released and not yet claimed, and failed 22 reads as `bucket-away`.
The other reads, on some 25 slots, were refused as `moving` until the store came back. The likely cause is that a box closes a slot for a handover, cannot store the release, and never opens it again.

With nothing moving, the same outage failed **none of 620,120 reads**, and none waited (5447979, seed 7332; 90 boxes, each a process, on one VM; 1,000 requests a second).

## The growth size, on separate VMs

5447979: 2,994 boxes, each a process, a million hostnames and eight edges, in the same three sites. There were 4,000 requests a second, for 30,000 of the hostnames, and one in three was probed.
A VM of 8 cores had 165 boxes, or 99 with witnesses. Victims died two at a time. The site had 990 boxes and two edges. No promise broke.

| | seed | 24 deaths: dark p50 / p99; lost | site: all rebound | site: dark p50 / p99; lost | all bound | bucket requests a second |
|---|---|---|---|---|---|---|
| Default | 7231 | 9.16 / 11.13; 0.81 | **31.6** | 13.7 / 29.2; 9.80 | 59.9 | 1,674 |
| Witnessed, with `orphan-wait` and `retry-reads` | 7232 | Not measured. All rebound within 2.47. | **35.5** | 25.8 / 34.5; 8.75 | 59.8 | 895 |
| 0.3.0, [earlier](failed-requests.md) | | 11.98 / 13.57; 11.94 | 25.7 | lost 16.73 | | |

- **A site's loss is slower than with 0.3.0,** and far from the targets of 18 and 10 s. The simulator had given 17.1 s. The seals were on time, but the claims crawled: 1,589, 938 and 190 in
  successive tens of seconds by default, and 815, 480, 246 and 1,211 with witnesses. The store throttled 19,215 and 23,734 requests, and some boxes handed slots over as unwell.
- In the witnessed run, the single deaths were made too early, while the drill was still warming up. Only the store's log dates their recovery. Its hub was saturated for 13 s.
- With witnesses, 24 healthy boxes were sealed while the fleet started, and none afterwards.
- The bucket's figure is the median second, with commits and failovers. The reports' `peak` (183,355 here) cannot be real, and is probably the meter's first reading.

## One VM of 8 cores for each run

Drill, store, edges and boxes share the VM. At 600 boxes, 200 share each process. "Saturated" is the seconds in which the VM was over 95% busy. Where both releases have one seed, they ran in turn on one VM.

| scenario | commit; seeds | 0.4.0 | 0.3.0 | saturated: 0.4.0; 0.3.0 |
|---|---|---|---|---|
| `silent-deaths` | 6952835; 7351 | **100 deaths: 6.91 / 7.79,** at worst 10.92. 72 of 740,000 requests failed, none of them a bystander's. No promise broke. | | 0 |
| `deaths` | 6df9c19; 7101 to 7103 | 150 deaths: 7.32 / 10.46. Lost 0.53. 167 bystanders' requests failed. | | 20, 16, 55 |
| `app-mix-deaths` | 6df9c19; 7104 to 7106 | 30 deaths, beyond the app's start: 7.33 / 10.88. Lost 0.67. 89 long requests failed. | 7.45 / 8.96. Lost 7.53. 218 long. | 7 to 14; 1 to 3 |
| `crashes-then-site` | 5dfa36b; 7306 | Crashes 0.82 / 1.60. Site rebound in 10.17, lost 0.93. New hostname 2.67. | 0.88 / 1.85. 14.59, lost 10.54. 1.76. | 8; 7 |
| `quiet-then-brown-out` | 5dfa36b; 7304 | No failure, death or move. 510 bucket requests a second. Cold start 21.8. Five boxes began again while joining. | The same. 455. 22.3. None. | 0; 1 |
| `deaths-in-commit-storm-small` | 5dfa36b; 7305 | 7.18 / 9.89. 4 reads and 19,309 writes failed. | 34.8 / never. 249 and 15,064. **Promises broke, 37 times.** | 1; 0 |
| `app-mix-deploy` | 5dfa36b; 7301 | **7,145 requests failed,** and 8 long. Reads in a handover 32.6 at p99. | None, and 18 long. 6.8. | 103; 28 |
| | 27ad00f; 7321 | **7,827 failed,** and 7 long. 34.1. | None, and 19 long. 8.7. | 107; 87 |
| | 4b185f3; 7341 | 49 failed. | | 65 |
| | 6952835; 7361 | **2,992 failed.** | | 72 |
| `site-loses-bucket` | 5dfa36b; 7303 (0.3.0: 7312) | **14,300 failed,** 10,388 of them bystanders'. Rebound in 34.0. 4 healthy boxes sealed. | 3,069 and 84. 17.2. None. | 46; 21 |
| | 27ad00f; 7323 | **85,839 failed.** Rebound in 45.2. 28 healthy boxes sealed. | | 79 |
| | 4b185f3; 7342 | 1,245 failed, none of them a bystander's. No healthy box sealed. | | 10 |
| | 4b185f3; 7343 | **14,203 failed,** 10,917 of them bystanders'. No healthy box sealed. | | 37 |
| | 6952835; 7362 | 542 failed, none of them a bystander's. No healthy box sealed. | | 10 |
| | 6952835; 7363 | **9,331 failed,** 6,928 of them bystanders'. 38 healthy boxes sealed, some or all while the fleet started. | | 28 |
| `unreachable`, ten boxes | 27ad00f; 7322 (0.3.0: 7302) | 5.15 / 15.18. Lost 1.48. | 20.1 / 25.7. Lost 18.7. | 4; 7 |
| The same, a pool | | 8.52 / 33.0. Lost 0.79. 1,136 bystanders' requests failed. | 25.7 / never. Lost 35.9. 1,124. | |

- **On a machine that is out of CPU, 0.4.0 fell much further behind than 0.3.0** in `app-mix-deploy` and `site-loses-bucket`. The failures were `overloaded`, `box-silent` and no reply.
  4b185f3 keeps the edge's compiled code through a death, and 6952835 also accepts connections faster. They narrow the gap, but a saturated VM still fails requests that 0.3.0 served.
- **Cold edges no longer move slots.** At 8246412, three edges that started together on such a VM had healthy boxes give up thousands of slots. The drill then started its edges in turn, which hid the fault, and that was undone.
  Since 289bf85, no `deaths` run of three made a stray move or sealed a healthy box, saturated or not. Those edges took 8 to 19 s to serve.
- **The real apps' p99 is not the apps' doing.** A run has about 140 slots, so its p99 is the second worst of them. In the traced runs, seals came 5.9 to 7.4 s after the death, and nearly all claims within 0.5 s more.
  The worst slots had an heir that died too, or a claim that landed 2.5 to 4 s after its fellows (3 of about 280; 0.3.0: 1 of 140). A stall of the store would explain that, but it was not confirmed.
- **The pool's row is not to be trusted.** In all three `unreachable` runs, the drill's own relay threads died, probably at its limit of 20,000 descriptors, and the drill failed itself. The first run of 0.4.0 (7302) then never ended.
  In that run 15 boxes were also sealed while the fleet started.
- An earlier `silent-deaths` (5447979, seed 7331) failed 159 requests, but a time limit of ours ended it before it was judged.
- 0.3.0's first try at `site-loses-bucket` (7303) ended at once: its `init` does not retry a 500.

### The short lease against pauses

`witnessed-pauses`: 90 boxes, each a process, and 12 deaths. As written (6df9c19, seeds 7107 to 7111), its faults come while the start's stalls still stretch the leases. So it ran again with
every event 130 s later (5dfa36b, seeds 7307 to 7311). No box without a fault was sealed. Even then, a shared VM stretches leases.

| `witness-lease` | as written: dark p50 / p99 | later: dark p50 / p99 | victims' stated lease, median / longest | pauses that were deaths, of six: 4 s, 3 s, 2 s, 1.2 s, 0.6 s, 0.3 s | saturated |
|---|---|---|---|---|---|
| 500ms | 2.04 / 2.72 | 3.46 / 24.25 | 2.5 / 5.5 | 2, 5, 0, 0, 0, 0 | 27 |
| 1s | 2.22 / 5.13 | 1.78 / 2.71 | 1.5 / 2.75 | 6, 6, 6, 1, 0, 0 | 4 |
| 1.5s | 2.35 / 5.67 | 1.80 / 2.59 | 1.5 / 3.0 | 6, 6, 6, 0, 0, 0 | 2 |
| 2s | 2.40 / 2.84 | 2.48 / 5.49 | 2.0 / 2.0 | 6, 6, 6, 0, 0, 0 | 21 |
| 3.5s | 3.96 / 4.97 | 3.80 / 4.55 | 3.5 / 7.5 | 6, 0, 0, 0, 0, 0 | 2 |

A lease that the machine cannot keep is worse than a longer one. At 500ms, two of the twelve deaths were not sealed within 8 s, and the last slot was rebound after 27 s.

## Two long runs

Both ran 6df9c19, for 51 minutes and not an hour. Neither broke a promise.

**The soak** (seed 7001) was `soak.json` cut to one VM: 90 boxes, each a process, 6,000 hostnames, 1,000 requests a second, and half its restarts, pauses and drains.

| | |
|---|---|
| Failed | 74 reads and 75 writes of 3,051,000 requests, none of them a bystander's |
| Healthy boxes sealed; stray moves | 0; 0 |
| Agent crashes; pauses of 12 s: dark p50 / p99 | 0.57 / 1.00; 7.21 / 8.07 |
| An agent with its guard | 108.6 MB, and 1.9% of a core under this load |
| Growth | None in 17 of 18 measures. One box of 77 gained 28 descriptors, while the median fell by one. |
| Outages of 5 and 22 s | 2 and 1 reads failed, and all was served again after 12.2 and 9.6 s. The other faults went on meanwhile. |

**Wake storms** (seed 7002) ran `witness=on witness-lease=1s` with no fault. Thirty boxes with real apps shared three VMs of 8 cores, behind three edges of 2 cores each. 300 apps took 4,000 requests a second,
with 90 long ones open. Each minute, 600 more apps were asked for at once, and slept again after 20 s. The VMs were 52 to 69% busy on average, and those with boxes were saturated for 2 to 7% of the time.

- **One healthy box was sealed,** after 46 minutes, which misses the target of none. Leases lapsed 41 times.
- Stretching did much of the work: the stated lease was 1.25 s at the median, and 2 to 3.25 s at p99 once the fleet had settled.
- One other box gave up its 30 slots as unreachable.
- 1,788 of 12,204,000 requests failed, 1,600 of them as `overloaded`, and so did 32 long ones. Reads took 3.4 s at p99. Of the storms' own requests, two failed.
- The drill flagged growth in some boxes' descriptors and committed heap, and 3 MB in one edge's live heap. The boxes' medians were flat, and the edges' rose by 1.7 MB.

## Simulator campaigns

Where fewer seeds ran than were planned, the slowest VMs were stopped early. Faults were mended between campaigns.

| commit | small seeds | failures | reference seeds | failures |
|---|---|---|---|---|
| 6df9c19 | 99,600 or more, from 70000001 | `RightBox` 14 (70006602, ...); `SealedMeansStopped` 70095006; `Recovers` 70001099; `DeathKnownIn45` 70013296, 70043170, 70079505 | 292, from 70500001 | `ReboundIn60` 70500062, 70500098, 70500142, 70500199 |
| 27ad00f | 100,000, from 72000001 | `SentOnce` 72069504; `DeathKnownIn45` 72046838; `ReboundIn60` 72036966, 72072542, 72078309 | | |
| 5447979 | 98,766, from 74000001 | `LawfulHandover` 74099201; `ReboundIn60` 74084400 | 294, from 73500001 | `ReboundIn60` 73500161, 73500170, 73500175, 73500262; `DeathKnownIn45` 73500029, 73500216 |
| 6952835 | 100,000, from 75000001 | `SealedMeansStopped` 75096375; `RightBox` 75087765; `DeathKnownIn45` 75057746, 75059785 | 300, from 75500001 | `OneServer` 75500156, 75500230 |
| 7789c22 | 100,000, from 76000001 | `ReboundIn60` 76036896 | 289, from 76500001 | `ReboundIn60` 76500077 |

The last campaign broke no safety promise, and missed a deadline twice. The four safety failures before it were answered by one change to the product (d420beb) and two to the checkers (231df8e).

`bin/simulate planted` stopped at 6df9c19 and at 27ad00f, each time on a planted bug that no longer compiled. The test that they fit the source does not compile them.
At 4b185f3 and 6952835 it caught **33 of 33**.
