# Where the time goes

## The questions

The main job is a failover, in two forms: silent deaths in the container fleet, and a lost site of 600 boxes. One machine can run neither at full size without becoming the limit itself.
So on many machines: how far is each from the least time that its hardware could need, what do the machines do meanwhile, and why are the last ones last?

The first needs 30 machines of 2 cores, and the second 24 of 8. Each also needs three edges, and one machine for the store and the drill.

## The method

It is [that of the earlier runs](many-machines-0.7.0.md#the-method), with the same fleets, and volumes of up to 64 MiB. This time the hosts were quiet, and that alone changed the results by a factor of two.
`bench.sampler` read each machine's kernel counters and processes every 250 ms, on the core that no container box used. `bench.phases` made the table from those, the store's log, the boxes' logs and the probes.

- An **heir** is a box that inherits from one death. It has finished a step once all its orphans have. An **orphan** is an app, or for a site a slot.
- **Shares** are of the heirs' cores, from the fault until each had finished or 90% had. *Sending* is interrupts, HAProxy and the tunnel, and *disk* is idle time with I/O under way. An idle core is put down, in equal parts, to what its heir's orphans still lacked.
- **The limit for an app** is the later of two times, and then two puts of 50 ms, for its volume's opening and its save. One is the end of its box's lease, plus the puts of the seal and the claim. The other is its own start, begun at the moment of death.
  An app that needs the network starts after the claim. Cores are no limit: a death needs about 40 core-seconds of starts, and 29 cores have 7 s for them.
- **The limit for a site** is the lease of 7.2 s and two puts, since claims that are spread over a beat's period fit the throttle. With witnesses, the first lease ends after 0.8 s, and 200 seals and 2,732 claims then need 1.03 s of what the throttle leaves, and two puts.

## The table

All are dcc51123. Times are seconds from the fault. Triples are heirs: when half, 90% and the last had finished. Pairs are orphans or requests: the typical one and the slowest 1%.

| | containers, 40 deaths | a lost site | a lost site, witnessed |
|---|---|---|---|
| Seed; orphans; heirs | 1746029385; 1,387; 581 | 3310458127; 2,732; 400 | 2209173741; 2,732; 400 |
| **Dark at p99; the limit** | **16.6; 10.7** | **8.35; 7.3** | **3.16; 1.9** |
| Dark at p50; the limit | 7.5; 6.8 | 7.6; 6.6 | 2.7; 1.4 |
| Heard of the death | 0.9, 1.1, 14.3 | | |
| Had the images | 1.0, 3.3, 16.7 | | |
| Had loaded the volumes | 1.1, 1.3, 14.4 | | |
| Had begun the starts | 2.2, 7.5, 21.1 | | |
| Had ended them | 7.7, 12.6, 25.8 | | |
| Sealed | 6.7, 7.3, 7.5 | 7.4, 7.6, 7.7 | 1.7, 1.8, 1.9 |
| Claimed | 6.8, 7.4, 7.7 | 8.0, 8.2, 8.6 | 2.7, 3.0, 3.5 |
| Answered | 7.8, 12.6, 25.9 | 8.0, 8.3, 8.7 | 3.0, 3.1, 3.6 |
| Saved a write | 8.0, 12.9, 26.0 | | |
| All reads of the run | 0.007; 5.6 | 0.005; 5.4 | 0.005; 0.025 |
| All writes | 0.080; 5.9 | 0.071; 5.9 | 0.068; 0.35 |
| **Computing** | **66%**: starts 36, agent 15, keeper 5, guard 4, running apps 4 | 28%: agents 27 | 44%: agents 41 |
| **Sending** | 2% | 2% | 3% |
| **Disk** | 0.1% | 0.0% | 0.1% |
| **Waiting** | 31%: the app's own pauses 11, the lease 11, news of the death 7, other 2 | **69%**: the lease 66, the claim 2, the answer 1 | **52%**: the lease 31, the claim 12, the answer 8 |
| Steal: heirs; edges; the hub | 0.6%; 2.7%; 2.5% | 0.7%; 2.1%; 0.4% | 1.1%; 3.6%; 3.5% |
| Busy: edges; the hub | 8%; 24% | 32%; 43% | 48%; 61% |
| **Why the last tenth were last** | More work. Of 59, 21 had to unpack an image, and 14 had over 5 core-seconds of starts. 9 began no early run, 6 needed the network, and 4 had an heir that died too. | A slower machine. 15 of 40 shared one VM, which was 93% busy where the others were about 65%. | The same VM had 12 of 40. All claims queued for the store's 3,000 requests a second. |

No run broke a promise, sealed a healthy box or failed a bystander's request.

## After the changes

The container fleet now has [new rules for many deaths](many-deaths.md). Its first column pools two runs of the same rules: 40 deaths at a292c0b8, and 60 at 676cb719.

| | containers, 100 deaths | containers, witnessed, before those rules |
|---|---|---|
| Seeds; orphans; heirs | 1746029385 and 3628810457; 3,305; 1,612 | 2950317744 at ca6e9250, 30 deaths; 1,145; 498 |
| **Dark at p99; the limit** | **17.0; 10.3** | **24.5; 6.8** |
| Dark at p50; the limit | 7.5; 6.7 | 7.3; 1.6 |
| Dark at p99 by traffic; the longest | 15.8; 26.9 | 27.7; 34.2 |
| Over their target | 14.9% | 89% |
| Heard of the death | 1.0, 1.1, 14.3 | 0.7, 1.0, 12.0 |
| Had the images | 1.0, 3.2, 20.4 | 0.8, 5.9, 30.4 |
| Had loaded the volumes | 1.1, 1.3, 14.5 | 0.8, 1.3, 12.1 |
| Had begun the starts | 1.6, 7.0, 20.6 | 2.8, 9.5, 30.5 |
| Had ended them | 7.3, 12.0, 26.7 | 8.2, 15.4, 33.9 |
| Sealed | 6.7, 7.3, 7.5 | 1.0, 1.1, 1.4 |
| Claimed | 6.8, 7.4, 12.1 | 1.1, 1.4, 1.7 |
| Answered | 7.6, 12.1, 26.8 | 8.3, 15.6, 33.9 |
| Saved a write | 7.8, 12.3, 26.9 | 8.6, 15.9, 34.2 |
| All reads, in the worse run | 0.011; 4.8 | 0.016; 8.8 |
| All writes | 0.089; 5.3 | 0.105; 6.9 |
| **Computing** | **65%**: starts 33, agent 15, keeper 5, guard 4, running apps 5 | **76%**: starts 38, agent 20, keeper 7, guard 4, running apps 6 |
| **Sending** | 2% | 3% |
| **Disk** | 0.1% | 0.0% |
| **Waiting** | 31%: the lease 12, the app's own pauses 11, news of the death 6, other 2 | 14%: the app's own pauses 8, news of the death 4, other 2 |
| Steal: heirs; edges; the hub | 2%; 10%; 15% and 3% | 7%; 17%; 16% |
| **Why the last tenth were last** | More work: 4.0 core-seconds of starts against 2.3, with the same steal. Of 162, 78 had to unpack an image, 19 had over 5 core-seconds, 17 needed the network, 16 began no early run, and 8 had an heir that died too. | The same. Of 50, 29 had to unpack an image, and 10 had over 5 core-seconds. |
| Bystanders' failed requests | 0 | 2,193, all `overloaded` answers of one busy orphan that was still dark |

No run broke a promise or sealed a healthy box, and each found all 450 databases whole.

**The new rules did not move the p99.** With the same 40 deaths they cut the misses from 19 to 11%. But the longer run missed 18%: 4% in its first ten deaths, and 19 to 22% in each later ten. So the decay levels off, and is not gone.
In that run a few slots were claimed only at 12.1 s, and five claims of one of them lost a race. That was not traced.

## The witnessed site

**The earlier diagnosis was a symptom.** Survivors had written 2,200 beats in five seconds, and the plan was to hold those back. But the simulator writes none of them, and on quiet hosts the same code wrote 767.
The store's log of the slow run shows why. At 3.1 s, boxes on all 16 VMs began to give up their witnesses within the same fifth of a second, which points to an edge. With one edge lost, a box needs both others, and gives up after 0.4 s without a vouch.
It then beats to drop the term, to end the ride, and to name a new term. Meanwhile it has the long lease, and so must also beat before it serves a claim.

| option | verdict |
|---|---|
| Put off those beats until the claims are done | Not built. A box without vouches must beat or stop, and a lease that has proved too short must grow before the next stall. |
| Give the simulator's edges a cost for each message | Not built. It would show only the cost that it was told. |
| **Find what delays the vouches** | A profile of the edges' protocol thread, which vouches: 59% went into encoding JSON, nearly all of it the same receipts and steps of the roster for each of 400 boxes. ca673856 encodes each once. |

| one run each, with both edges that were left | dcc51123 | 594700a4 |
|---|---|---|
| Encoding, of that thread's samples | 59% | 28% |
| The thread's CPU in its busiest 250 ms | 196 and 186 ms | 106 and 135 ms |
| The same in a quiet 250 ms | 50 and 52 ms | 38 and 43 ms |
| Steal: heirs; the hub | 1%; 4% | 12%; 31% |
| Dark p50; p99 | 2.66; 3.16 | 2.52; **3.91** |
| Healthy boxes sealed | 0 | **5**, on three VMs, 2.2 to 2.7 s after the fault. 5 bystanders' reads failed. |

So the thread has more room, but **no gain in dark time was shown**: the second run (seed 811406237) had busier hosts, and its edges' cores seem faster. A run of the older code on those hosts was stopped before its fault, to make room for the container fleet.
A flight recorder ran in the edges in both, and in one box of each VM in the first.

**The beats still come when an edge is short of CPU.** In a last run, at 0a2c4d26 with seed 1297460835, the edges lost 21% to steal, the heirs 6% and the hub none. Boxes dropped their witnesses from 1.5 s on,
wrote 1,900 beats in two seconds, and the store throttled 1,700 calls. Dark was 3.20 s at p50, **4.27 s** at p99 and 8.01 s at most. No promise was broken, no healthy box sealed, and no bystander's request failed.

| heirs in that run | half | 90% | the last |
|---|---|---|---|
| Sealed | 1.4 | 1.4 | 1.4 |
| Claimed | 3.1 | 3.6 | 4.2 |
| Answered | 3.8 | 4.1 | 8.0 |

They computed for 34% of the time, sent for 3%, and waited for 57%: 23 for the lease, 14 for the claim and 19 for the answer. Why a few answers came 4 s after their claims was not traced. Their heirs' VMs were mostly idle.

## A power cut of every box

At dcc51123 and seed 1873340519, all 600 boxes were killed, and started 10 s later with their disks. No promise was broken and no healthy box sealed, but **99% were served only 25.5 s after the power returned, against a target of 12 s.**
44,342 requests failed. The report counts 5,278 of them as bystanders', although every box was hit. Steal was 2% or less.

| seconds after the power returned | half | 90% | the last |
|---|---|---|---|
| A VM's 25 agents all answered | 10.5 | 13.2 | 18.2 |
| The old incarnation was sealed | 14.0 | 18.4 | 21.5 |
| The new one had beaten as a member | 17.5 | 23.6 | 30.7 |
| A slot was claimed | 19.9 | 23.4 | 26.3 |

For the first 10 s every core was full, and the store idle: 25 agents and their guards share 8 cores, and each pair used 6.7 s of CPU in all. From the 15th to the 23rd second the store throttled a third of the calls.
Seals, first beats and 8,192 claims with their reads need 6 s of its 3,000 requests a second. A box with a core of its own would start about three times as fast, which was not measured.

## What stands in the way

| | times the limit, at p99 | what, and the measurement |
|---|---|---|
| Containers | 1.65 | **The work is uneven.** Half of the heirs are done 1 s after the limit, and the last tenth take 15 s on average. Half of those lack an image, against one in six of the rest. [Planned work should stop](many-deaths.md#what-stands-in-the-way) on a box that has orphans. |
| Containers, witnessed | 3.6 | **The heirs' cores,** which are idle for only 14% of the time. No lease hides the starts, and our own three processes take 31% of the core beside the starts' 38%. By its threads, about two fifths of an agent's share is relaying, and a fifth the protocol. |
| A lost site | 1.14 | **The lease,** for two thirds of the time. The target is met on quiet hosts, by 0.15 s in one run. |
| A lost site, witnessed | 1.7 to 2.2 | **Each heir's own work on the news.** Claims began at 1.5 s, and at 1.0 s in the simulator, while 25 agents filled 8 cores. Signatures were 21% of their protocol threads' samples, and JSON 12%. A stall of 0.4 s at an edge still makes every box beat, against rule 27. |
| A power cut | about 4, against the store's 6 s | The agents' start, and then the throttle. |

## Not measured

- The container fleet at 80% of its peak, which `bench.machines` cannot find, or with volumes over 64 MiB
- The witnessed container fleet with the new rules
- The default site after ca673856

## Earlier figures from one machine

These stood in the manual. All are builds of 0.7.0 from before the rules for many deaths, with every box on one VM.

| fleet | deaths | p50 | p99 | apps over their target |
|---|---|---|---|---|
| 900 apps on 30 boxes | 10 | 9.4 | 25.5 | 57% |
| A later build, on a busy host: [failed](honest-container-fleet.md#a-later-run-that-failed) | 10 | 15.4 | 43 of 347 never came back | 77% |
| 300 apps on 12 boxes, up to 4 MiB, busy | 3 | 7.6 | 12.4 | 19% |
| 40 apps on 5 boxes at 80% of the peak, busy; other apps lost 11,721 requests | 3 | 15.3 | 2 of 34 never came back | 84% |
| The same at light load with witnesses, busy | 2 | 6.0 | 32.1 | 94% |
| 16 apps on one base image, on 2 boxes, busy | 1 | 12.5 | 17.8 | 94% |

With 0.6.1 and no volumes, 40 apps on 5 boxes gave 15.3 and 28.1 s over two deaths, and 89% were over their target.
