# K27: short of CPU, healthy boxes miss their beats (open)

**Narrowed in 0.7.1:** a shortage that also slows the store [no longer feeds itself](N14-slow-store-is-buried-under-handshakes.md). A box with less CPU than an idle agent needs is still sealed.

**Narrowed in 0.7.0:** a shortage [no longer brings every box onto warden duty](../short-of-cpu.md). An idle agent still runs 13 tasks a second, so the test below fails as expected, and a start takes 4 s of CPU.

**Found by.** The drill `site-loses-bucket`, seed 7363, on 8 cores that were 98% busy; see [isolation](../isolation.md).

**How it showed.** 81 of 600 boxes were sealed, against none with 0.3.0, in one run each. Agents, 200 to a process, lapsed 573 times against twice.

**Cause.** See below. It is right to seal a box that is too starved to beat; the bug is whatever made 0.4.0's agents busier. A box that keeps being sealed is also given slots again, after its probation.

**Tried.** Nothing for this drill. [F93](F93-large-commits-lapse-a-box.md) and F92 each take unbounded work off the thread that beats, but the drill has neither load, and was not run again.

**Run again.** The same drill and seed, on 8 cores of a shared machine, once each: neither 0.3.0 nor 0.5.0 (c6ab040, before the fixes below and F55's second) sealed a healthy box. So the 81 were not reproduced.
But the 600 protocol threads took about 1.45 cores before the fault, against 0.7 to 0.85 with 0.3.0. A quiet fleet of 200 in one process gave these shares of a core, in the last 15 s of one run each:

| boxes of | protocol threads | link thread |
|---|---|---|
| 0.3.0 | 30% | under 3% |
| 0.4.0 | 39% | 10% |
| 0.5.0 (d49bb98) | 45% | 9% |
| The same, with a roll call after 12 s of quiet and not 0.6 s | 42% | under 5% |

So agents do need half as much CPU again as 0.3.0's, or more, and a machine that just carried those can starve these. The [roll call's](../reachability.md) pings explain about a third of it, and they are what finds a cut box
in 3 s.

**Where it goes.** A profile of 200 idle boxes in one process (7dc7cf6) found no hot spot. Each protocol thread was woken 12 times a second, for about 0.2 ms; signing and sending bucket calls was 30% of the samples, and a third of those calls
were checks of bindings. The simulator counts the same work as tasks a second, for an idle box with ten slots:

| | with three edges | with none |
|---|---|---|
| 0.3.0 | 5.0 | 3.7 |
| 0.4.0, which added the roll call | 9.7 | 6.6 |
| 0.5.0, which also [checks its bindings](F141-stateless-owner-never-checks.md) and [keeps what it has seen](K8-unnoticed-restore.md) | 13.2 | 10.0 |

So it is the price of three safeguards, and none can go without bringing a worse bug back. It comes to a third of a percent of a core for each box, which matters only where hundreds share a few cores, as in that drill.

**In 0.6.0** an idle agent that is no warden takes 16 ms of CPU a second, against 10 with 0.3.0: nine or ten real boxes, 500 hostnames and one edge, a minute after their start, over plain HTTP on a busy machine.
It took 25 before edges listed the bindings, though other changes came with that. The protocol thread has 9 against 6, and the link 2.6 against 0.9. A quarter of the 25 went into signing and sending calls.

**Test.** `anIdleAgentHasAsLittleToDoAsItOnceHad` in `KnownGapsTest`, expected to fail.

## A box that kept being sealed was given slots again

**Cause.** Probation ended by the clock, after four minutes at most, even if the box was still lapsing. Any life of five minutes cleared the strikes, even one spent on probation.

**Fix.** `Strikes`. Probation ends only once the lease has been kept throughout. Each failure after a probation doubles the next, up to 34 hours, and strikes are cleared by five steady minutes *after* it, or by a clean restart.
Barring such a box for good was weighed: a fault that has passed would then need an operator for each box. Crashes within a probation count only up to four minutes, or one bad deploy would bar a fleet for a day.

**Tests.** `ProbationTest`. A box that starves 70 s after it gets slots is given them 8 times in an hour, the last after 16 minutes.

**Cost.** A box that was mended in place waits out its probation, unless it is restarted.

## A storm of wakes that once failed its check

One run in five of a check on one core had the awake apps wait 6.5 s, and took 82 s. It is likely that another check, which pins a hundred busy processes to the same core, was running. Alone it passed, with 0.4 s and 43 s; beside that check again it gave 6.2 s and 83 s, and the box lapsed.
