# Witnesses that restart, and rides that end

## Problem

[Riding out](riding-out.md) needed all three witnesses, so one edge's restart stopped the fleet, and no edge could start without the bucket. A ride had no end, so only an operator could
replace a box that was lost with its witnesses.

## The quorum

These are calculated, in dark seconds a year, from guesses: one outage of an hour; a chance of a tenth that an edge is lost for good in it, and of a hundredth that two are; two pools lost together
once in 20 years; and 15 minutes for an operator to speak. One lost pool needs no operator under any of them.

| rides on; proof | edges lost in the hour | two pools lost | vouches to answer |
|---|---|---|---|
| 3 of 3; 1 | 180 | 0 | 3 |
| **2 of 3; 2** | 12, or 0 with a spare edge | 30 | 3 |
| 3 of 5; 3, in three pools | 0 | 30 | 5 |

Five witnesses beat three only in five pools. A fourth edge that takes a lost seat gives the rest of their gain for no vouches. The choice is worse for a fleet with two of three edges in one pool, and `status` says so.

## An old disk

A witness that forgets a withdrawal revives a box whose heir serves. Take an edge that is killed at time t, and one that is copied at t, withdraws, and is restored. The disk, the box and the third witness are
the same in both runs. So nothing on the disk, and nothing that the box knows, can tell them apart.

| option | judgement |
|---|---|
| Trust the disk | `seats.pml` finds two copies. |
| The box checks a counter from its last vouch | The withdrawal comes after that vouch. |
| Inode, ctime and boot id | Misses a volume that is rolled back without a reboot. |
| Vote again once the other two vouch | The old withdrawal may be in a warden's hands, and one more then makes a proof. The model finds it (`THE_NEWEST_LINEUP`). |
| **The same, and the other two tell of the change with their withdrawals** | Built (`Lineup`). It needs no disk, and lets a spare edge in. It cannot help a lone edge, or two that restart together. |
| **A digest of the ledger in shared memory** | Built (`LedgerFile`), for those cases. It outlives the process, and no restore touches it. |

What is left is two edges that reboot together in an outage. By the argument above, they cannot safely vote.

The digest also takes the disk off the path of a failover. If a write takes over 250 ms, the digest disowns the old ledger, and the withdrawal goes out.

The first plan for the routes was to replay the bucket's answers from disk. An edge never reads the snapshot that the newest roster names, so it saves the roster that it has worked out.

## The bound

A term states its ride, counted from the sending of the last acknowledged beat. Wardens count the rest from when they first saw the departure, by their own clocks.

The longest ride is a constant of the format, and no field of `cluster`, since an emptied bucket has lost that too. Always waiting for it would halt a fleet that never rode for a day. So `RiderCheck` stays, and finds
a length where it found a yes or no. `recover` waits up to ten minutes unasked.

## What each change gained by itself

| change | without | with | seen in |
|---|---|---|---|
| Two of three | One lost edge stops every box | No lapse, also when a pool is lost with the bucket | `EdgeRestartTest` |
| Routes and key on disk | A restarted edge serves nothing | It serves within 3 s | The same |
| The ledger and its digest | Two restarts together end the ride | Boxes serve within 3 s of the edges' start | The same, and `RideOutTest` |
| Seats change hands | The second reboot ends the ride | No lapse in 15 | `EdgeRestartTest` |
| The bound | Dark until an operator speaks | Served within 60 s, at `ride-out=35s` | `BoundedRideTest` |
| [A write before each withdrawal](bugs/F56-throttling-ends-a-ride-out.md) | A stall in the first 5 s ends the ride | Only one that began most of a short lease before the outage | The same |
| A beat that keeps its term only to ride | A stalled link in the first 4 s ends the ride | It does not | The same |
| Ends of rides in turn | 1.3 s dark for each hostname of the pool; 2.8 s at `budget=700` | 0.7 s; 0.95 s | `bin/simulate year --only 'for 120 s'`, one seed |

I had expected turns to gain nothing at the default budget, since a pool's leases end over 4 s and its claims fit in that.

## What the models did not find

| found by | fault | mended by |
|---|---|---|
| `container-ride-short`: 235 of 16,610 reads failed, and 31 hostnames moved afterwards | The drill's app commits before it listens, so it cannot wake in an outage. Its failures were then held against its box. | Such an app still cannot wake, and the drill now has one that only reads. A start that fails in a ride is not reported. |
| A campaign with witnesses in every seed, 4 of 501 | An edge that had started from its disk refused the recovery of an emptied bucket, which has a new cluster id. | A higher floor comes first. |

The drill's second run failed none of 16,794 reads in the outage. Its machine had a load of 40 to 85 on 32 cores, and edges were ready 4 to 13 s after their launch. Two hostnames moved afterwards, by rebalancing.

## The production setting

[The year's score](../docs/performance.md#a-year) gave 34.5 s at `witness-lease=1s` with instant starts before claims on a seal and turns for riders, and 18.3 s after. With starts of 2 s, the leases of 1 s and 3.5 s tie: a pause of 3 s
costs as much as a failover and a start. Pauses of 1.5 s decide it, at 55 s against 26 s, and so do the failed reads. A lease of 2 s was not scored.
