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
