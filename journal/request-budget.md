# One request budget

All figures are simulated unless they say otherwise, one seed each. A pair is 600 boxes, then 3,000.

## Problem

Claims, commits and operators each paced themselves, from a rate that ignored brown-outs, retries and each other. With 5,000 commits a second
asked of a bucket that takes 3,000 requests, 600 boxes sent 8,300 requests a second and all stated 20 s leases. Twenty deaths were then dark for
40 s at p99, and one was known later than 45 s.

## Options for commits

Nodes share no counter, so each must work out its own part.

| option | weakness |
|---|---|
| A fixed share for each box | 3.6 commits a second at 600 boxes and 0.4 at 3,000, however idle the bucket. One busy app wants 10. Not built. |
| Wardens hand out shares | They would have to read every beat. Not built. |
| **Take what is idle, and halve at each throttle** | Some requests are always throttled in a storm, beats among them. |

A throttle that a box can answer by slowing its commits does not count against the bucket's health. So a lease stretches only if the bucket
still refuses when that box's commits are down to their reserve.

| the same storm, 600 boxes | dark p99 | requests a second | throttled | writes failed |
|---|---|---|---|---|
| Before | 40.5 s | 8,307 | 400,271 | 40,549 |
| The budget alone | 9.3 s | 2,788 | 5,148 | 23,307 |
| With standbys, the 7.2 s lease and 8,192 slots | 7.9 s | 2,786 | 5,092 | 4,406 |

On real processes, with four boxes and a store that takes 200 requests a second, a frozen box's hostnames were dark for 7.3 s while 134 commits a
second were saved. Release 0.3.0 took about 24 s.

**A wrong guess.** The rate first took 20 s to double, on every node. One stray throttle then halved an import, and a cold start went from 19 s to
24 s. It now doubles in the time that the node's fair share takes to make 75 requests.

**What is left.** At 3,000 boxes the same storm misses its target of 12 s: 20 deaths were dark for 9.9 s at the median and 17.7 s at worst. In that run every box makes its first
commit at once, and each then tests the store and reads the roster. That throttles the bucket for long enough to stretch some leases. A box at its reserve
of one request in 4 s also fails commits: 5% of them timed out.

## Moves

A box's share of the spare rate is its share of the work that the roster gave the fleet. On a slow bucket the spare rate is what a brown-out
leaves. It is a second fixed rate and not a feedback loop, so that `Deadlines` can add it up. By itself this changed little: a lost pool was
rebound in 13.0 s against 13.2 s.

**A wrong guess.** Any lasting throttle was first taken for a brown-out. At 3,000 boxes that leaves 150 requests a second, and the fleet's own
bursts set it off: a cold start took 75 s. A prompt bucket now keeps a third of the spare rate, and the same start takes 26 to 30 s.

`ColdStartTest` scripts the worst case at 600 boxes: 16,384 slots that each need a read, a brown-out, and no edge. It missed 60 s until three things changed:

- Boxes that are claiming on a slow bucket stretch their leases without waiting to be refused, each from a random point. Together they had beaten in waves.
- A box that is refused most calls slows down only while its latest call has failed. It had stayed slow for 10 s after each burst.
- A box that is left behind by its retries doubles its rate once the fleet should be done.

It takes about 58 s, which is little slack. The floor is 44 s of requests and a poll. The default of 8,192 slots halves the requests.

## What still paces itself

Edges space out their hints, wardens their epochs and rebalancing, and boxes their shutdowns. None of these is a request of the node that waits. Each
decides how much work other nodes get, from the same spare rate.
