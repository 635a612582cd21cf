# K27: short of CPU, healthy boxes miss their beats (open)

**Found by.** The drill `site-loses-bucket`, seed 7363, on 8 cores that were 98% busy; see [isolation](../isolation.md).

**How it showed.** 81 of 600 boxes were sealed, against none with 0.3.0, in one run each. Agents, 200 to a process, lapsed 573 times against twice.

**Cause.** Not traced. It is right to seal a box that is too starved to beat; the bug is whatever made 0.4.0's agents busier. A box that keeps being sealed is also given slots again, after its probation.

**Tried.** Nothing for this drill. [F93](F93-large-commits-lapse-a-box.md) and F92 each take unbounded work off the thread that beats, but the drill has neither load, and was not run again.

**Left to try.** Profile the agents' threads in that drill, with both releases.

## A box that kept being sealed was given slots again

**Cause.** Probation ended by the clock, after four minutes at most, even if the box was still lapsing. Any life of five minutes cleared the strikes, even one spent on probation.

**Fix.** `Strikes`. Probation ends only once the lease has been kept throughout. Each failure after a probation doubles the next, up to 34 hours, and strikes are cleared by five steady minutes *after* it, or by a clean restart.
Barring such a box for good was weighed: a fault that has passed would then need an operator for each box. Crashes within a probation count only up to four minutes, or one bad deploy would bar a fleet for a day.

**Tests.** `ProbationTest`. A box that starves 70 s after it gets slots is given them 8 times in an hour, the last after 16 minutes.

**Cost.** A box that was mended in place waits out its probation, unless it is restarted.
