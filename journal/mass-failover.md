# Pacing a mass failover

## Problem

A third of 3,000 boxes took 34.3 s to rebind, against a target of 35 s. The claims need only 11,000 requests.

The simulator showed where the rest went. Seals arrive over 3 s, so wardens wrote ten to twenty epochs. For each, the edges sent
every heir to read the roster at once. Demand peaked at about 7,000 requests a second, and the retries slowed the seals, which made more
epochs. Heirs had also paced for an early beat in every epoch, so the bucket was half idle towards the end.

## Options

Simulated with 3,000 boxes and 100,000 hostnames, one seed each. The first row had a million hostnames.

| | all rebound | throttled requests |
|---|---|---|
| As released (4bc8481) | 31.1 s | 14,613 |
| Edges spread the hints of an epoch, and heirs skip the early beat | 28.5 s | 22,275 |
| And wardens wait between epochs, up to 2 s, by how many will read | 24.9 s | 3,716 |
| **And hints for wanted slots wait their turn too** (bc873a2) | 25.2 s | 471 |
| The same with no wait between epochs, and claims paced a little faster | 26.6 s | 8,093 |
| The same with slower hints, and no allowance for reading the roster | 24.3 s | 997 |

We kept the row with the least throttling. Once throttling starts it feeds itself, and a real store is less even than the model.

A drill of 3,000 boxes and a million hostnames then rebound a third in 25.1 s, with a peak of 3,121 requests a second. Witnessed, at the
reference size, it took 9.2 s from the fault and 11.5 s from the last beat. Both ran once, on one busy machine, 100 boxes to a process.

Heirs still read before they claim. Reading ahead, while the lease runs out, would save about 3 s at the growth size by arithmetic. It needs
provisional heirs in the roster, and a witnessed lease leaves no such wait.

## How it grows

Simulated at 78a8d13, one seed each, under a budget of 3,000. Dark time is the longest of 20 deaths in 40 s.

| boxes | hostnames | quiet requests a second | read when quiet | cold start | one death | a third rebound |
|---|---|---|---|---|---|---|
| 60 | 4,000 | 127 | 0.12 MB/s | 5.9 s | 11.7 s | 8.9 s |
| 600 | 40,000 | 431 | 1.1 MB/s | 19.9 s | 10.7 s | 13.2 s |
| 1,500 | 250,000 | 1,044 | 2.7 MB/s | 28.2 s | 8.9 s | 15.8 s |
| 3,000 | 1,000,000 | 1,460 | 4.4 MB/s | 41.7 s | 13.1 s | 25.3 s |

## What gives way next

Simulated at 78a8d13, with 10,000 boxes, ten million hostnames and 16,384 slots:

| the bucket and `budget` | boxes up | cold start | one death, dark at most | a third rebound |
|---|---|---|---|---|
| 3,000 a second | 241 s | 352 s | 46.2 s | Not within 60 s |
| 10,000 a second | 9.5 s | 21.4 s | 13.8 s | 19.5 s |

The request budget gives first: at 3,000 the fleet asks for about 8,600 with its retries, and the deadlines are missed. With 10,000, a quiet
fleet makes 4,569 requests and reads 7.6 MB a second. Bytes come next. Every heir reads every move, so a lost pool peaks at 930 MB a second, against 210 at the growth size. The model does
not limit bandwidth.

## A whole fleet restarts in a brown-out

Reference seed 8500058 missed the 60 s deadline. Its storm sets a 2 s lease, sends SIGTERM to all 600 boxes within about 10 s, and browns the bucket
out twice. The seed has had another storm since the fault `WILDCARD` was added, so these runs use the fault list from before it.

It was no livelock. The fleet made orphans faster than the bucket could rebind them.

- A draining box released its slots whether or not anyone was claiming, and the heirs were shutting down too. In one draw, 20 s brought 8,200 releases
  and 100 claims. A browned-out bucket then rebinds about 200 slots a second, and the backlog was over 10,000.
- A warden counted the time since its last listing against every beat, and expected the pace of a sound bucket. One slow listing made nearly
  all boxes overdue, and a single box was named heir to 10,398 slots.

Draining boxes now queue (`ShutdownQueue`), and a beat is judged as of when it was last seen. Each row is the same five draws of latency, simulated with a
temporary probe. We chose among the rows on those draws. The checker excuses an orphan while no box has been willing for as long, and the last column does not.

| | misses | longest orphan, by the checker | most released at once | longest of any |
|---|---|---|---|---|
| Before (c415e5e) | 3 | 70.5 s | 10,538 | 111 s |
| Overdue as last seen, alone (four draws) | 3 | 99.5 s | 8,774 | 101 s |
| And a queue, while the box or the warden finds the bucket strained | 2 | 94 s | 8,604 | 98 s |
| And the box follows the warden | 2 | 73 s | 10,080 | 82 s |
| **And the queue always applies** | 0 | 44 s | 2,715 | 63 s |

Five further draws, run after the choice, had no miss either. Their longest orphan was 39 s by the checker, and 55 s of any.

**A wrong guess.** Queueing only under strain looked safer. In the 7 s between two brown-outs, a warden found the bucket well and moved 15,249 slots in one epoch.

The cause needs no short lease. With default settings and no edges, all 600 boxes were stopped within 10 s, and each started again 2 s after it exited. Each cell is one run.

| | longest orphan, before | after | last boxes gone, before | after |
|---|---|---|---|---|
| In a lasting brown-out | 108 s | 37.5 s | About 65 s | About 145 s |
| On a sound bucket | 28.5 s | 30 s | About 35 s | About 60 s |

A rolling deploy at two boxes a second never fills the queue.

**What is left.** A box waits 120 s at most, because its unit is killed at 150 s. In a lasting brown-out the last boxes then leave together, and made 3,200
orphans in that run. Spreading that limit from 70 s on was worse. A 2 s lease asks 1,350 beats a second of 600 boxes, more than a brown-out takes, so
56 to 94 boxes were still sealed in each draw. Slots that are given another heir also go to the back of its queue, however long they have been orphans.

## A short lease in a brown-out

Reference seed 17200059 at 004500b missed the 60 s deadline. Its storm sets a 2 s lease, stops every box during the first import, and browns the bucket out
for 96 s. The last slots were first claimed over 80 s after they were opened.

**A wrong guess.** Orphans seemed to pass from one leaving heir to the next, so a box was made to finish its claims before it drained. The seed
failed just as before, and that was dropped without a commit.

A count of requests showed the cause. A throttle stretched the lease only to 5 s, so beats, their copies and their read-backs took over 40% of the
1,000 requests a second. Boxes kept lapsing, and a lapsed box makes no claim. Under a throttle the lease is now at least what keeps beats to 4% of the budget: 16.7 s
at 600 boxes. The seed passes, narrowly, and seals 2 boxes instead of 51. Nothing changes under the default lease and budget, or for up to 180 boxes.
