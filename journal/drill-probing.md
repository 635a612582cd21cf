# Probing without disturbing the fleet

**Problem.** Dark time needs every affected hostname probed through every edge, about every 100 ms. A probe for a box
that has just lost power hangs, and holds a connection at the drill and at the edge. One death is 67 hostnames × 3 edges
× 10 a second, for 8 s: 16,000 hung requests, against a limit of 20,000 descriptors. The short headline has eight deaths
under way at once, and a lost pool is 200.

**Choice.** No request can succeed before the seal without breaking a promise that is checked on its own. So a hostname
is probed once a second until the audit log shows its box sealed, or until another of that box's hostnames answers. From
then on it is probed every 100 ms, and those just claimed go first. Probing less can only lengthen a dark time, and the
report gives the gap before each first success. `check` takes the affected hostnames from the audit log and not from the
probes, so one that the drill missed counts as never back.

**Evidence.** Two drills watched one fleet of 9 boxes: one that made the faults and followed the audit log, and one
attached from outside that had neither. Each one's probes also made hostnames wanted for the other.

| dark time, p50 / p99 in s | with the audit log | attached |
|---|---|---|
| power cut | 8.63 / 8.78 | 8.62 / 8.77 |
| pause of 12 s | 7.47 / 7.69 | 7.49 / 7.68 |
| agent killed | 0.69 / 1.01 | 0.69 / 0.99 |

The first drill also failed `commits_count_once`, as it should: the counters rose by POSTs that it had not sent.

**What failed.**

- At 600 boxes on a machine with a load average above 200, the drill fell 7.7 s behind and ran out of descriptors. One
  power cut then hit nothing, and was recorded all the same. Now hung probes are limited to 600 a second, connections
  that are given up are reset, a signal that finds no process fails the run, and the verdict warns when the drill was late.
- Nodes that shared the drill's process group were woken by SIGHUP when the shell that started the drill exited. Each
  node now has its own session, and a small shell ends them if the drill is killed.
- With 3 s of warm-up at the full rate, reads in a quiet fleet took 1.05 s at p99, all in the first 10 s, while the edges
  opened connections to 600 boxes. On a busy machine such a queue took 30 s to clear. The drill now has the connections
  opened first and eases the traffic in, so it does not measure a cold edge under load.

## The prober congested itself

**Problem.** Probes went out at up to 12,000 a second, with 3,000 open at once, and the oldest was given up for each new one.
An edge that held probes filled those 3,000 in a quarter of a second. From then on no probe lived long enough to be answered,
and each counted as a failure. Runs reported "never back", and "all served again" 14 to 37 s after an outage. That figure
also ran on to any read of the next 30 s that took 250 ms, which a busy machine supplies.

| option | for | against |
|---|---|---|
| A higher cap | One line | Descriptors run out, and the probes take the edges' seats from the traffic |
| One open probe for each hostname and edge | A held probe sees the very moment | One that hangs on a dead box hides the recovery |
| **That, a fresh one at each piece of news, and 300 brief spares** | Both | Three kinds of seat |

A probe without a seat now waits. A blow is sampled above 6,000 pairs, where it was 60,000, and each figure has a lower bound from
the failed probes and the store's log. For 40 agent crashes among 600 boxes, the p99 lay between 1.18 and 1.28 s.

A 15 s outage at 2,200 requests a second holds about 20,000 requests, and a process may open 20,000 files. Pipelining would change what
the edge sees, so further JVMs hold what exceeds 5,000. They get no request in a quiet run, so its latencies pass through no pipe.

**Attach mode** waited 2 s for a probe to fail, and so missed a crash that was over in 1 s. It now also acts on a slow answer and on a move.
Two drills watched one fleet of 20 boxes, as above, with no audit log for the attached one:

| p99 in s | local | attached |
|---|---|---|
| power cut | 7.71 | 7.71 |
| agent killed | 0.95 | 0.95 |
| pause of 2 s | 2.13 | 2.28 |
| all served again after an outage | 0.64 | 0.64 |

**What else was wrong.**

- An outage ended when the drill's control request reached the restarted store, up to 0.75 s after the first box had. That flattered
  the recovery. It now ends at the first stored beat.
- At 100 boxes to a process, `churn` gave each pool 104 boxes in processes of their own, where the fleet needed 100 in all to round off
  the drain. Those 312 agents and guards take 30 GB.
- An agent's live heap seemed to grow from 0.2 to 10 MB in ten minutes. The gauge left out an old generation that had never been collected.

**Agent crashes, four at once,** seemed to take 3.4 s where one took 1.0 s. The number was not the cause: one such event of `random-mix`
falls inside a `slow_bucket` of 500 ms, and a slowed heir needs three round trips to claim.

| four at once | crashes | boxes | dark p99 | roster to claim, p99 |
|---|---|---|---|---|
| healthy bucket | 40 | 600 | 1.28 s | 0.78 s |
| healthy bucket | 48 | 24 | 1.11 s | 0.60 s |
| half the boxes slowed by 500 ms | 16 | 24 | 3.32 s | 2.11 s |
