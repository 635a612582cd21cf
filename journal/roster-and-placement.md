# The roster, and who decides placement

## Problem

Boxes that each compute placement from their own view race when views differ, and the work grows with boxes × slots. Plain
rendezvous hashing also balances badly once there are few slots per box: 2.8 times the mean at 16,384 slots on 3,000 boxes,
in the model that preceded the code.

## Options

| option | fullest box | moved by one death | orphans with two heirs |
|---|---|---|---|
| Every box computes plain rendezvous (modelled) | 1.39 at the reference size; 2.84 at growth | Its own | Few |
| Every box computes capped rendezvous (modelled) | 1.46 to 1.49 at growth | 1 or 2 slots of others too | 5.6 to 6.4% |
| A warden computes capped rendezvous and records it in the roster (built) | 1.13 at the reference size; 1.09 at growth (simulated) | Its own only | No claim lost a race in any drill of single deaths |

Only the third was built. The model's figures ruled out the others against targets of 1.5 and 1%.

Recording the heirs gave more than balance. Boxes hash nothing. Edges know whom to ask. Weights, probation, draining and
the cap on sick boxes are all one function. Boxes see how many slots moved, and can pace themselves with no coordinator. The
price is that placement depends on history: a box that returns gets its share, not the same slots.

## Changes, not the whole roster

At 3,000 boxes the roster is some hundreds of kilobytes. The head holds the last 25 s of changes and points at a snapshot, which is
written off the failover's path. A quiet fleet of 600 reads 1.1 MB a second from the bucket, listings included (simulated).
Every box still holds every member, since each must be able to say who is alive.

Applying a change once cost every box a copy and two scans of all slots, a tree of all members, and three hashes of each name.
Ranking wardens and hashing names alone took 15% of a simulated growth run. Versions of the roster now share pages of 64 slots,
`Roster.movesSince` looks only into pages that differ, and only newcomers are ranked against the sitting wardens (0fd7896). Comparing pages works across skipped
epochs and snapshots, which reading the `Change`s would not. What is left for each epoch is a flat copy of the page pointers, and of the member pointers if members changed.

The head also names its last 32 writes. A restored bucket that has since been written again can reach a higher revision,
and is still told from the true successor.

## Edges read no bindings

Eight edges that each reread a lost pool's bindings would take longer than the claims. Each edge instead keeps a link to
every box, and the box pushes what it holds and for how long. From claim to first success took 0.12 s at the median, on
separate machines. The cost is edges × boxes connections, and a new edge must open them all.

## What went wrong

- **A cold start placed everything on half the fleet.** Wardens change as boxes join, and a new one thought that joins had
  ended. Minutes of rebalancing followed. It now waits while any joiner is listed (5ea544f).
- **3,000 joiners filled the throttle.** Each saw an empty roster, and so beat and polled as if the fleet were tiny. The
  modelled cold start took 69 s and broke the 60 s promise. Joiners now state the longest lease: 53 s (bdf4bd3).
- **Heirs that were already dead.** With a death every second, about 1% of orphans went to a box that had died unnoticed,
  and waited a second lease. Overdue boxes were skipped from the start, which was not enough. An orphan now passes on when its heir
  is overdue and has not beaten since (6257cc4). In the model the slowest rebinding fell from 15.7 s to 12.0 s.
- **Too many moves under throttling.** At 1,500 boxes the model made 8,137 moves for about 5,500 orphans. We guessed that this rule
  was passing over heirs that were only late, limited it to eight heirs at a time, and slowed the claims (a71de5b). That left 6,697, so the
  guess explains part of it at best. Traces later showed three causes, all from taking a slow beat for a late one. A throttled box beats every 6 s,
  and a warden that is not throttled itself expects one within 2.8 to 3.8 s. bc873a2 answers each:

  | cause | seen at 4bc8481 | now |
  |---|---|---|
  | The first placement skipped boxes that had just come through the throttle. | The fullest of 1,500 boxes held 2.2 to 3.3 times the mean, and levelling ran on through the failover. | It skips nobody for being late. |
  | Orphans passed on from live heirs. | 18 slots at the growth size | The warden first reads which lease the heir stated. |
  | Boxes that were skipped during the failover were levelled up from live ones. | 13 slots | A box may be a third under its share. |

  Three seeds at 1,500 boxes then moved exactly the 5,457 orphans. A growth drill moved 331,649 hostnames, none of them a live box's.
