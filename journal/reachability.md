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
