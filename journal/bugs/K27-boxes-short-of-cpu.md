# K27: short of CPU, healthy boxes miss their beats (open)

**Found by.** The drill `site-loses-bucket`, seed 7363, on 8 cores that were 98% busy; see [isolation](../isolation.md).

**How it showed.** 81 of 600 boxes were sealed, against none with 0.3.0, in one run each. Agents, 200 to a process, lapsed 573 times against twice.

**Cause.** Not traced. It is right to seal a box that is too starved to beat; the bug is whatever made 0.4.0's agents busier. A box that keeps being sealed is also given slots again, after its probation.

**Tried.** Nothing for this drill. [F93](F93-large-commits-lapse-a-box.md) and F92 each take unbounded work off the thread that beats, but the drill has neither load, and was not run again.

**Left to try.** Profile the agents' threads in that drill, with both releases.

**Test.** None. The simulator gives work no cost in time, so it cannot show this.
