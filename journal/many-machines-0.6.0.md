# A lost site at the dense size, on many machines

## The questions

One machine of 32 cores leaves these open.

1. **How long is a site of the dense fleet dark?** A thousand boxes do not fit as processes with guards, and a lost site saturates the machine at 600 already. So its timings measure the machine.
2. **What do real delays cost** the pushed roster and the claim on a seal, which add hops between sites where reads of the bucket were?
3. **Do container boxes keep a witnessed lease of 1 s through a wake storm?** On one machine [a healthy one was sealed](container-fleet.md#with-witnesses), but thirty boxes shared a kernel.

The smallest fleet that answers them has a machine for each of 60 container boxes, and 940 boxes of the demo app on twelve more. Eight edges, and the store with the drill, have their own.

## The method

`bench.machines`, on 81 VMs with 256 cores. The sites were 3, 20 and 60 ms from the store, and 20 or 60 ms from each other, through tunnels that use the VMs' own cores. Nodes reached the store over HTTPS, under the reference profile.
Every box was a process with its guard. A container box had two cores, and already had the image. Its app starts in 0.6 s and commits before it listens.

Of ten million apps, 150,000 got 3,000 requests a second (Zipf 0.3), so each box had about 150 awake. There were no deploys or creations meanwhile. The site at 20 ms was cut off and its processes killed: 333 boxes and three edges.
The leading warden was in another site each time. One hostname in a hundred was probed. Each column is one run.

| seconds after the fault | 1: 9dac15dd | 2: aba75660 | 3: with the rest below | 4: the same, witnessed at 1 s with ride-out |
|---|---|---|---|---|
| Last seal | 9.6 | 9.9 | 9.6 | 9.8; half by 1.2 |
| All rebound (targets 9.5; 4) | 13.4 | 12.0 | 10.5 | 12.4 |
| Dark p50; p99 | 9.5; void | 9.1; 11.6 | 8.7; 10.8 | 4.7; 12.5 |
| Bystanders' failed requests | void | 0 | 0 | 228 |
| Healthy boxes sealed | 0 | 0 | 0 | 0 |
| Bucket requests a second: median; peak | 874; 2,347 | 920; 2,130 | 939; 2,998 | 554; 5,064 |
| Import until all bound | 93 | 89 | 87 | 92 |
| The drill's verdict | Failed | Passed | Passed | Failed |

## What they showed

**Run 1 looked like lost commits, and was our set-up.** The demo app and the container's app wrote their counts in different forms. One that crossed from one kind of box to the other read 0, or answered 502. They now share a form.

**The warden's one thread was the limit.** In run 2 a profile showed it busy about a third of the time in a quiet fleet, and nearly always in the failover. Each review walks all 1,000 beats several times, and ran again 3 ms after any reply.
A bucket call needs several turns of that thread, and each waited behind a review. A debounced task now rests for twice as long as it ran, which is all that run 3 has for speed. The reviews themselves are no cheaper: `BeatTable.nextDue`
is a fifth of the thread. The VMs of 78 boxes were also down to 7% idle.

**With witnesses, the median halves and the tail gets worse.** Seals, standbys' reads and claims all come at once and overrun the throttle. A few seals came only after 9 s; that was not traced.
Containers then failed to start, saying that they could not read or commit their state, and the warden moved such apps to slots of their own.

**Those moves failed two checkers of the drill,** which did not know that a warden gives orders, or that an app can change its slot. By the store's log, all 164 flagged writes changed only the orders. Of the 92 flagged answers the report lists 20,
and each matches an acknowledged binding of the slot that the app began in. The other 72 were not looked at.

**No container box lost its lease of 1 s,** through 150 starts each and the lost site. That fits the guess that a shared kernel caused the false seal on one machine, but these boxes had two cores, not one.
