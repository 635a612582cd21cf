# Restarting everything at once

A scratch incident in the simulator stopped all 600 boxes, or all three edges, of a settled fleet with 7,800 slots. Boxes came back within 2 s of each other. It asked for 400 hostnames until 99% had answered.
Starts cost no CPU there. Seconds from the last return, one seed:

| | before receipts | with them (f306e815) |
|---|---|---|
| Edges killed | 1.0 | not run |
| Agents killed, and sealed by their guards | 7.0 | 5.5 |
| Agents stopped | 7.8 | 6.3 |
| Power lost for 30 s | 24.8 | 19.0 |

**After a power cut, nobody has watched the old beats.** The store's clock may have stepped, so the first seal came 9.5 s after the first box returned. Dozens of boxes then stood in as wardens, and lost writes of the roster to each other for about 6 s.
The claims take 5 s more.

An agent could seal its predecessor at once if its disk showed that the machine has booted since. We did not build that: a cloned disk shows the same while the original serves. [0.7.0](power-cut.md) found a proof that holds for clones too.

## Probation

A second crash within five minutes put a box on probation, even if every box had crashed with it. The rule is now that some member must have outlived the box's last incarnation, that is, been admitted no later than it was.
That needs no history. A first crash always counts, since the oldest box has no such peer, and one strike costs nothing. The comparison waits 3 s after admission, because a warden may replace the dead in two epochs.

## Crash storms

With 200 agents crashing every few seconds, the simulated fleet offered at most 2,400 requests a second over any 10 s, and no orphan waited over 6 s. With every box also stalling for up to 3 s at a time, the worst wait was 23 s.
With stalls of up to 9 s, longer than the lease, orphans waited for as long as the storm lasted. None of these reproduced the overload that a saturated machine gave 0.5.0. `scenarios/crash-storm.json` is that test for real processes.
