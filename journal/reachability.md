# Boxes that beat but cannot be reached

## Problem

In 0.3.0 a box called itself unreachable after 12 s without a word from any edge. So a box that kept its links but refused new connections
stayed dark for ever, and loss towards only some edges was never seen. Since a box cannot tell a cut from dead edges, only a fifth of the
fleet could be emptied, and a cut pool stayed partly dark.

## Who decides

These were weighed, and only the last was built.

| option | why not |
|---|---|
| A box complains when it loses any edge | Every box does when an edge dies. |
| Edges tell the wardens over links | The wardens may be in the pool that is cut. |
| Edges amend the roster | Every death would add epochs that contend with the warden's, and heirs would poll for a dead box's release. |
| The cut box seals itself | It saves a third of the requests, but kills the apps, and records a death of a box that beats. |
| **Edges report in `edges`; the box reads that and says so in its beat** | |

The report is evidence that some other box is better, so no cap is needed. The beat is evidence that the box can release. Edges needed no
new permission, wardens no new code, and `status` reads the same reports.

A box asks one edge when it has heard none for 0.6 s. That is 1.4 pings a second for each box, however many edges there are.

## Figures

From the simulator: 600 boxes, three edges and 16,384 slots, cut from every edge. Dark time is until a probe is served.

| | p50 | p99 | max | target |
|---|---|---|---|---|
| 20 single boxes, three runs as the code changed | 2.3 to 2.4 s | 2.8, 4.5 and 3.1 s | 5.8 s | 3 s |
| 10 single boxes among 3,000, eight edges | 2.4 s | 4.2 s | 4.2 s | 3 s |
| A pool of 200 | 8.8 s | 13.3 s | 14.7 s | 10 s |
| A pool of 1,000 among 3,000 | | over 23 s: 298 slots had moved when the run ended | | 18 s |
| With 8,192 slots and a 7.2 s lease (6df9c19): 20 single boxes | 2.4 s | 3.8 s | 4.0 s | 3 s |
| The same: a pool of 200 | 5.0 s | 7.3 s | 8.5 s | 10 s |

One box's time is 1.0 s until the report, 0.3 s until the box has read it, 0.5 s until the roster names heirs, 0.5 s until the box has
read that and released, and the claim. A stalled call in any step adds to it. Releasing before heirs are named would save about a second.

A pool's 5,470 handovers take three requests each, which is 7.8 s of the spare budget after the first 2 s. Heirs also spent about 4,900
reads on slots that had not been released yet. At 3,000 boxes the pool's own reads, beats and polls throttle the bucket for a moment, and
moves then fall to the pace of a brown-out.

With real processes, a box whose firewall began to reset new connections was served again elsewhere in 2 s.

## A stall hid a cut box for 15 s

On real processes and an 8-core VM, ten cut boxes had a p99 of 15.2 s. The simulator charges nothing for CPU, and had shown none of it.
Edges that logged their judgement of their own slowness showed three causes. In each, the evidence outlived the slowness.

| cause | seen as | now |
|---|---|---|
| Any slow moment stopped an edge's reports for 10 s | A stall of about a second silenced all three edges for 11 s | It waits twice as long as it was slow, and 10 s at most |
| The share of slow handshakes fell only with new handshakes, which are rare | One slow handshake silenced an edge 80 s after its cold start | The share is dropped after 10 s without a slow one |
| The average round trip, which sets an edge's patience, fell only with new pings | With the first two mended, a box still took 4.3 s to say that it was cut off | It also falls with time, but rises only with many slow answers |

The 15.2 s run kept no such log, so its cause is inferred: its samples were at 1 to 3, 5, 8 and 14 to 15 s, as when reports pause once and then come together.

To provoke it, 30 boxes were paused for 1 s, and one was cut off a second later, three times in a run. Each row is one run with seed 8151,
2,000 hostnames and 1,000 requests a second, on a machine shared with other work. No healthy box gave up a slot.

| edge | each cut box's dark p99, s | seconds in which the machine was saturated |
|---|---|---|
| Before | 14.6, 16.3, 15.1 | 0 |
| The first two changes | 5.7, 5.9, 5.7 | 0 |
| All three, two runs | 3.3, 5.6, 4.3; 3.1, 4.2, 5.3 | 77; 33 |

Without a stall, the changes gain nothing. These are runs of `unreachable`, with 600 boxes, 200 in each process, on a dedicated 32-core VM.
Figures are dark p99 in seconds, and "after" has the first two changes only. No run broke a promise, failed a bystander's request or made a stray move.

| | seeds | before | after | target |
|---|---|---|---|---|
| Ten boxes. Four drills side by side, on 8, 8, 8 and 6 cores. | 8131 to 8134 | 3.97, 2.83, 2.77, 2.86 † | 3.03, 2.69, 2.76, 3.08 | 3 |
| Ten boxes. Two drills side by side, on 16 cores each. | 8141, 8142 | | 2.82, 2.92 | 3 |
| Then a pool of 200 | 8141, 8142 | | 7.11, 7.43 (at worst 8.26, 10.99) | 10 |

† One healthy box was sealed in this run.

In the last two rows a wrapper, given as `--launcher`, added `--threads=2` to each edge. Each thread keeps its own connections to each box, and the drill's
relay spends two descriptors on each. With eight threads it had run out of them.

**A machine that stays short of CPU still hides a cut box,** as intended. On 8 cores of a machine at a load average of about 100, ten boxes had a p99 of 27.6 s before, and
16.1 s with all three changes (seed 7322, one run each, under different loads). One healthy box gave up its slots in the first run, and none in the second.

## What failed

- **Slowness looked like loss.** With 600 real boxes on eight cores, three new edges timed out on their first handshakes and reported
  hundreds of healthy boxes. Each drew trial handshakes and then moved its slots, which kept the machine short of CPU until leases lapsed.
  The simulator charges nothing for CPU, and had shown none of it. Slow links reproduce it there:

  | `PartialLossTest` | before | after |
  |---|---|---|
  | Round trips grow to a second, 100 boxes | 89 moves, 227 handshakes by one edge | No move. Trials go eight at a time, and patience grows with the usual round trip. |
  | Three new edges, slow handshakes, 90 boxes | 104 moves | No move. A box never reached gets 15 s, and a slow edge reports nobody. |

- **A link that was given up counted as reached** until its next dial had timed out. Two thirds of a cut pool then called itself reachable
  and stopped releasing, and the p99 was 20 s.
- **An edge at fault got its boxes back one by one,** and the last few were then few enough to be blamed. It now keeps its report until
  recoveries have stopped.
- **A path that came and went** had a box refilled each time. It is now on probation after every cut.
