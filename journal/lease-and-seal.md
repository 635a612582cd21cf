# The lease and the seal

## Problem

A box must stop before anyone replaces it, with clocks ten minutes apart and a store that stamps whole seconds. Every
tenth of a second of margin is dark time.

## One lease per box, and death as a write

Renewing 40,000 hostnames every 10 s is 4,000 writes a second. One beat per box is 340 at an 8 s lease, and a quiet fleet
measured 467 requests a second in all, with no binding written. Each beat is conditional on the last and so is the seal, so
a late beat and a seal cannot both win. Nobody acts on a private opinion of who is alive.

## How a warden knows that the lease is over

| option | cost beyond the lease | weakness |
|---|---|---|
| Stamps with a 2 s margin | 2.6 s on average, in the timing model that preceded the code; not built | A forward step of the store's clock seals live boxes |
| Stamps, and watching the same version for a whole lease | 0.36 s at the median and 0.91 s at p99, from last beat to seal, on separate machines | A new warden must watch from the start |

We chose the watch. Its weakness is met by two backup wardens that watch all the time, and by the `Logbook`, `Recollection` and `Lookout`
that the simulator's failures led to (see [simulation](simulation.md)). 

**A wrong turn.** A backward step of the store's clock blocked every seal. The first fix (9b35836) sealed on the watch alone
once it had run 3 s over. That let a node's own clock decide. 4fffd7d moves the stamp back with the clock instead.

## Dating a beat that nobody watched

A beat stored just before an outage is first seen just after it. The watch then takes a whole lease, so at 12.5 s or 20 s the
15 s deadline was missed by design, and the simulator's checker had been told to allow it. An independent reader objected.

| option | weakness |
|---|---|
| Trust the stamp if the store's clock kept pace with ours across the outage | A step back and its correction cancel, and a beat stamped between them looks old while its box still serves. Not built. |
| A clock carried in the roster, advanced by each writer | It loses the whole outage for a box that first sees the last revision afterwards, which is the case to solve. Not built. |
| The beat says how long after a read of revision R it was sent. Whoever saw a later revision knows a moment after that read. | About 80 bytes a beat. No use to a box that was not following the roster. |

We built the third (`RevisionClock`). It rests on elapsed time and the order of revisions alone. With the checker's allowance removed,
10 of 6,000 seeds failed at first:

- Two were early seals, both after a step of the store's clock. In one, a box's clock had stood still, so it understated its
  delay. In the other a rollback had issued a revision twice. A revision now counts only if the store's clock has kept pace since, and
  `recover` clears them.
- Most were joiners that died before an outage, and were admitted after it. A stale joiner is no longer admitted.
- The rest were boxes that had been away since long before the death. They cannot know, and for them the allowance stays.

**A regression that review caught.** An older version of one beat, put back with its old stamp, proved itself old and was sealed after
0.3 s while its box still served. The simulator had no such fault, and the plain watch had been immune. Proof that a version is older than
the one it replaced is now ignored.

That guard lived in the watch of the current version, and was lost whenever a watch began afresh. Reading found three ways, and
writing their tests a fourth. Each sealed a box that still served (`BeatWentBackTest`):

- The key was seen missing before the old version came back.
- The old version came back and was evicted between two sweeps.
- A twin's read stumbled, which restarts its watch.
- A lookout had seen the newer version, and its first sweep as a warden saw the older.

**A first fix that review rejected** only carried the guard from each watch to the next. That review's probes found three faults:

| probe | result |
|---|---|
| Lookouts saw the newer version, and then an eviction of the older | Sealed while serving, in 4 of 15 timings |
| The older version stated 8 s, and the lost one 20 s | Sealed after 9.2 s, while serving |
| A paused lookout handled an old listing on waking, so rightful beats looked rolled back | A seal took 20.4 s instead of 2.4 s |

A watch now keeps the stamp and first sighting of the version before it. The key went back only if both say so, since a pause misleads
one and a step of the store's clock the other. Then no proof counts, and the longest lease is waited out. All three probes pass.

An agent that never saw the newer version cannot tell: with every warden dead, the probe still seals a cut-off box after 12 to 15 s of its 20.
Only a whole watch would close that, which is what the 15 s deadline rules out. It stands among the assumptions.

## Resuming after an outage

A lapsed box needs a beat and then a read of the roster. The read queued behind the poll that had been failing throughout, whose
copies were by then 2.5 s apart. It now replaces that poll. In simulation, all 600 boxes serve again within a second of the
bucket's return, and all 3,000 within about 3 s, which is the throttle's time for two requests each and their retries.

**The warden's own beats are not enough.** In one `bucket-outages` run on an overloaded machine, the restarted store took 5.9 s to get a beat from
every box. The warden's were prompt from the first second, so its grace ran out after 4.8 s, and it sealed a live box with five others still to come.
For 7 s after an outage, seals now also wait until the listing has shown no box coming back for 1.5 s (`Stragglers`). A longer grace would have
delayed every seal after every outage.

## A resend is a new beat

Resending the same bytes is simpler. But a lease counts from the first sending, so the beat that lands after a long outage
would be spent already, and each box would need a second one at the worst moment. Each resend therefore has its own number
and the same condition. At most one lands, and the box obeys all of them until it knows which.

## What a listing can say

A listing gives key, tag, stamp and size. Reading every body would be 600 gets a sweep. Marker objects beside the beats
would not be atomic with them. So a beat is padded with spaces until its size, modulo 16, is its state. That is only a
hint: every decision is taken on a body that was read.

## Collecting old beats

Autoscaling invents names for ever, and not every store honours a condition on a delete. Three things make deleting safe:

- A beat is marked before it is deleted, and a newcomer under that name waits for the delete.
- The delete names the marked version. Where that is ignored, a very late one can still remove a live beat. A member is then dropped only on proof that it stopped (`follows`), or
  after the longest lease.
- Old MinIO lets `If-Match` create a missing key, so a box that slept through its own collection could beat again. A box
  therefore resumes after a lapse only once a later read of the roster still shows it. That costs one get per box per outage.

In simulation, 50,000 names came and went and left six beats, the live ones.

## Longer leases under throttling

The first version stretched the lease to 20 s for 30 s after any two throttled calls. The joins of a cold start were enough,
and the modelled p99 for deaths in the next half minute was 18 s instead of 9.2 s. Throttling must now last 2 s (a6ec965).

## The default lease

[The figures of 0.3.0](figures-0.3.0.md#choosing-the-lease) have the curve. Through the bucket alone, the fleet rides out an
outage of three quarters of the lease, less a second. So 5 s needs a lease of 8 s, and a p99 of 10 s allows 9 s at most.
The yearly score prefers a longer lease, because outages cost far more than deaths; the failover target decided.
Larger fleets get the shortest lease whose beats fit 36% of the budget: 12.5 s at 3,000 boxes.
