# A fleet that is short of CPU

## The problem

With 600 processes on 32 cores a [lost site](lost-site.md) was dark for 14 to 17 s, where the simulator gave 8.6. A storm of crashes [never finished](bugs/N14-starved-fleets.md),
and a [lone survivor](outside-record-0.7.0.md#a-lone-survivor-over-tls) with a fifth of a core missed the 60 s.

Every real figure here is from one run on a machine at a load of 80 to 240, which raises CPU-seconds by up to half. Trust counts and ratios.

## What the profiles showed

**The guess was a few hot spots in each agent. There are none.** Thirty survivors of 45 boxes, with the reference slots for each, were profiled through a lost site with async-profiler.
Of the protocol thread, signing and building requests took 8%, JSON 8%, checking receipts' signatures 7%, and linking and loading classes 5%. The rest is spread over code that is cold or still interpreted.
A start takes 3.0 s for the agent and 1.2 s for its guard, of which the compiler has 30%.

**What feeds itself is stepping in.** A starved fleet of 600, mostly 100 to a process, lost a site. The leader's roster writes came 2 s apart, so a seal that its mark named fell overdue, and every box stepped in.
They went on duty 1,250 times in 40 s, listed the beats about 80 times a second, and had 20 writes of the roster refused each second. That sealed 379 healthy boxes, and broke the 45 s.
The rules that hold a crowd back applied only while a box's own last call had been slow. A shortage of CPU slows the warden, which needs much of it, and hardly the boxes that mostly sleep.

## The simulator's cores

A machine may be given `Cores`, which others share. Its processes then pay for each task, call, handshake, signature and start (`CpuCost`), and the next task waits. Other runs are as before.
Starts and signatures are as measured. The rest are round figures, which make a quiet agent take 7 to 9 ms a second, as its protocol thread does.
It leaves out the compiler's thread, the store's CPU and the ration of handshakes. It showed the same rush of stand-ins, and a lone survivor that misses the 60 s, which it still does.

## What each change gained

| change | measured by | before | after |
|---|---|---|---|
| A warden reviews only beats that changed or fell due | Readings of the clock by a quiet leader, for each box and second | 161 | 19 |
| The same, without remembering due times | A simulated site of 150 boxes on 1.8 cores, three seeds: stand-ins | 28, 7, 13 | 163, 4, 1 |
| Boxes leave late work to a crowd, on top of that | The same | | 1, 1, 1 |
| Both | The same: seconds until all is served | 15.5, 15.5, 16.0 | 15.5, 14.0, 15.0 |
| Both | 120 simulated agents restart at once on 6.4 cores: stand-ins; seconds from their start until all is served | 215; 20.3 | 66; 15.5 |
| Signing without the SDK's signer | A lone survivor's CPU for that, in 6,144 claims | 1.3 s | about 0.6 s |
| `bucket-seen.json` is written at 1,000 bindings a second at most | The same, for its thread | 1.6 s | 0.3 s |

The rule for crowds was narrowed after these runs, as below. `ShortOfCpuTest` holds the narrow one to the same bounds.

These compare whole builds, so they include [the end of the reads and beats around a claim](only-the-claim.md):

| real processes | before | after |
|---|---|---|
| A survivor of 45 boxes, in the 15 s after a lost site: protocol thread; whole agent, in ms | 306 to 320; 713 to 796 | 280; 712 |
| A lone survivor with a fifth of a core, in a brown-out over TLS: CPU; first claim; last | 14.3; 20.4; 77.5 s | 9.9; 12.2; 54.5 s |
| `crash-storm` with 45 boxes on 2.4 cores: healthy boxes sealed; lapses | 10; 70 | 0; 28 |
| The same: deaths known; orphans rebound | over 45 s; 107 s | 33 s; **65 s** |

**So an ordinary agent's failover is hardly cheaper.** The lone survivor's first claim waits for whatever lease the dead had stated, so with 20 s it would have taken 62.
The storm is plain demand: 45 starts need most of those cores for two minutes, and 8% of its probes were still dark when the run ended.

## The rules

**A beat rests until its successor is due.** Any news of it, or a new epoch, ends that. A review finds the due ones by comparing one time for each beat. A heap was not built: a listing walks every beat anyway.

**A box that has seen 32 better placed ones beating leaves the work to them,** whatever made it late. And while the mark is renewed, an overdue seal brings others in 10 s later than before.

That wait first applied to every fleet, and three tests of wardens that die in turn failed, one past the deadline after an outage. On a prompt bucket it now needs over 32 members, no outage in the last 15 s,
and a mark that found a warden beating. A mark that names 256 silent boxes finds nobody beating, so a larger loss gains nothing by it. `Deadlines` counts a late mark there, 1.9 s more, and still leaves out the 10 s.

**Requests are signed here,** in about 80 lines. The SDK still finds the credentials, and `SigV4Test` holds 4,000 random requests to its signer.

## What lost

Each flag was given to a quarter of one fleet of 45. Figures are medians, as a share of the default's.

| flag | a lost site | the 15 s before it | life until then | memory |
|---|---|---|---|---|
| `CompileThresholdScaling=5`; `20` | 1.31; 1.70 | 1.38; 1.74 | 1.09; 1.22 | |
| `C1MaxInlineSize=10` with `C1MaxInlineLevel=3` | 1.12 | 1.04 | 0.97 | |
| No customised method handles; and native reflection | 0.98; 1.00 | 1.02; 0.98 | 1.03; 1.01 | |
| `CompileThresholdScaling=0.25`, in two runs | 0.89, 0.93 | 0.83, 0.82 | 1.00, 1.00 | 7 MB more |
| `0.1`; `0.03` | 0.97; 0.94 | 0.67; 0.62 | 1.05; 1.14 | 9; 13 MB more |

The guess was that compiling less would help. Compiling sooner does, but after six minutes an idle agent still had 4 to 5 MB more, so the default stays. It may pay where hundreds of young agents share a machine.

For [K72](bugs/K72-huge-fleet-with-no-edge-congests-the-bucket.md), ee144d66 had a huge fleet state long leases while it heard no edge. That took its lapses from 9 to 5, and was removed.
