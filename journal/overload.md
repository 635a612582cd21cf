# Recoveries that collapse

## Problem

The simulator charges nothing for CPU or connections. The first drills of 600 boxes on 8-core machines showed two loops
that kept themselves going, neither of which it could see.

## Resends that bury a slow store

A starved store answered slowly. Each pending call added a copy every second, each on a new connection, and claims kept
starting on schedule. The boxes' protocol threads took six of eight cores, much of it in the kernel, and a cold start had not
finished after three minutes.

Copies of anything but a beat now back off to 2.5 s, and the heirs of an epoch share 256 claims under way (231b13b). The same
cold start then took 32 s.

**A wrong guess.** The share was first by a box's part of all slots, which is two claims at a time. A box that comes back
empty inherits a whole box's slots, and the p99 after an agent crash rose to 2.1 s. It is now by the box's part of the move (7c8023d).

## Handshakes that cause handshakes

Each request that found no idle connection dialled its own. The requests released after an outage started thousands of TLS
handshakes, whose delay made later requests dial too. After a 16 s outage, reads kept failing for more than 20 s, with
10 healthy boxes sealed.

Requests now queue for a connection. Dials start two at a time and double up to 16 (8499e60). After a 14 s outage reads then stopped
failing within about 5 s, and nobody was sealed. Both runs were on one 8-core machine, and the second also had fewer processes.

## Copies that hang

At 3,000 boxes a 7 s outage made reads wait, though the simulator showed no lapse. We first blamed the throttle. On separate machines, the
store's descriptors told another story: 3,400 when quiet, 13,800 after 3 s of silence, and its cap of 16,384 from 4 s on. A box sent a copy
of its beat every 0.7 s, and each hung for 9.5 s. After the outage, new beats found no free connection.

Closing the oldest copy would starve a node whose store is only slow. `Copies` keeps the first and the latest, so a box holds four connections
in an outage instead of about 18.

## The last box in a brown-out

Reference seeds 8500063 and 8500079 missed the 45 s deadline, though the roster was on time. Claims and releases filled a browned-out bucket, which
then refused about half of all requests at random. One box of 600 was refused nine times running, and by then waited 2 s between tries. After
a long outage, the seals also come only 10 to 15 s after the return, which a poll every 6.7 s cannot follow.

| change (fab3e10, d8ca6e9) | cost at 600 boxes |
|---|---|
| A roster read that is throttled twice sends up to 12 copies, a third of a second apart at most. | Only the unlucky pay. |
| From 8 to 15 s after an outage, a box polls every 1.3 s if the bucket is slow or throttling. | 450 requests a second, for 7 s |
| For 45 s after a member has left, a box polls every 4 s. | 60 more requests a second |
| On such a bucket, each of many heirs has one claim under way, not two, and after an outage first waits up to 5 s. | A pool is rebound 7 s later. |
| Hand-overs there are spread over up to 15 s. | A released slot waits longer for its heir. |

The periods are shares of the budget, so larger fleets gain less. A box that is refused over 55% of its calls does none of the first three. Without that
rule, a throttle of 200 requests a second made 31% more leases lapse; with it, 5%.

All figures are simulated, with a temporary probe in the checker. Slack is the time left to the deadline when the last box learnt. Each row is
8 runs of 600 boxes in a brown-out, half of them with every edge dead. Outages last 25 to 45 s.

| incident | last box behind the roster, before | after | median slack, before | after | misses, before | after |
|---|---|---|---|---|---|---|
| Outage, 1 death | 4.7 to 7.3 s | 1.8 to 2.8 s | -1.4 s | 2.4 s | 6 | 3 |
| Outage, 30 deaths | 4.5 to 7.5 s | 1.7 to 3.5 s | -3.0 s | 0.0 s | 7 | 5 |
| Outage, a pool dies | 8.0 to 12.5 s | 1.5 to 5.2 s | -10.6 s | -1.1 s | 8 | 6 |
| Two pools are cut off, the third dies | 7.2 to 13.6 s | 3.2 to 6.8 s | 2.1 s | 9.3 s | 3 | 1 |

Over 36 reference seeds from 8500059, the four least slacks went from -6.3, -5.9, 5.2 and 7.7 s to -1.5, 5.5, 7.5 and 8.4 s. The quiet load did not change.

**That was not enough.** After a long outage the roster itself had only -1 to 5 s of slack, because `OutageGrace` discounts slow and
throttled time. Counting such time for more gained about 3 s, but sealed half as many boxes again in the last incident, so it was dropped.
The storm of 8500063 adds a deploy and dead edges to a flapping brown-out. With five different draws of latency it missed five times before, by up to 15 s,
and three times after, by up to 6 s. Its longest orphan went from 38 to 48 s.

## The roster in a brown-out

After a long outage, every live box of 600 had beaten within 2 to 5 s of the return. The discounted grace and one read put the first seal at 8 to 13 s.
Sealing a pool took 3 s more, and the roster up to 3.5 s after that.

Two changes went in:

- **The ebb.** A warden that has seen 20 overdue beats resume may also seal a whole grace, undiscounted, after the last of them (`Stragglers`). It reads the
  silent beats halfway through. If the last 20 came slowly, it waits 1.5 times as long as they took.
- **Beats insist** once throttled twice, as roster reads do, in fleets of under 720 boxes.

The incidents are those above, simulated, and measured before seals began to wait for stragglers.

| incident | runs | median roster after the return, before | after | median slack, before | after | misses, before | after |
|---|---|---|---|---|---|---|---|
| Outage, 1 death | 8 | 11.4 s | 8.9 s | 1.1 s | 3.5 s | 1 | 0 |
| Outage, 30 deaths | 8 | 13.4 s | 9.9 s | -0.2 s | 3.2 s | 5 | 0 |
| Outage, a pool dies | 8 | 14.2 s | 11.2 s | -1.1 s | 2.3 s | 5 | 0 |
| Two pools are cut off, the third dies | 24 | | | | | 3 | 1 |

No live box was sealed in the first three. In the last, a mean of 227 boxes that were cut off were sealed, against 205; runs range from 140 to 370.
Throttles tighter than a brown-out, of 0.33 to 1 request a second for each box, seal live boxes after an outage with or without the changes.
They sealed 237 before and 214 after in 600 runs of 60 boxes, and 33 and 17 in 36 runs of 600.

**Wrong guesses.** A fixed lull, with early reads under the discounted grace too, sealed about half as many live boxes again under those throttles.
Starting the close polls at 7 s, to follow the earlier roster, crowded out beats: at 360 requests a second it sealed 20 live boxes in 60 runs, against 2 in 57.
Holding back the 100 or so boxes that stand for warden before their first beat lands gave mixed results.

`BrownOutTest` now counts from the return. It allowed the last box 3.5 s behind the roster. With the roster at 7.0 s instead of 9.7 s it is 4.3 s behind, though it
learns 0.2 s sooner.

## What still gives

Holding 2,000 requests a second for 9 s takes 18,000 connections. With 20,000 descriptors a process, three edges hold 10,000
and the drill 7,000, so the rest fail. At 400 a second, a 15 s outage failed no read.
