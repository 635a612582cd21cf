# K30: an edge past its peak shed no load

**Found by** [the drills](../deaths-at-peak.md).

**How it showed.** An edge with about a quarter of a core got 1,000 requests a second for one app. A bystander, whose visitors wait 3 s, got almost no answer.

**Cause.** Each pass over the sockets took seconds, and every request needs several.

**Fix.** **Partly fixed.** Once a thread's passes have been slow for 2 s, an app may begin only eight requests in each late pass, and the rest are refused. The case wants nine in ten of
the bystander's 124 requests answered, and **still fails**. One run each, on a busy machine but a core of the edge's own:

| version | the bystander's answered | the hot app's unanswered |
|---|---|---|
| Timing only the passes that begin requests, so that it never shed | 1 | 2,731 |
| Timing every pass, and shedding only while they stay slow | 72 | 56 |
| **Shedding until nothing has been refused for 5 s** | 84 | 0 |
| The same, starting after 0.7 s (two runs) | 86, 77 | 18, 193 |

All of the remaining failures are in the first 8 to 10 s, while the hot app's client opens up to 1,500 connections. The likely cause, not confirmed, is that one starved thread accepts them, and
the bystander's wait behind them, where nothing says which app they are for. A listener for each thread is the next thing to try. On the core that the case picks, which others were using,
the edge served under 100 requests a second, and only the first version was run there.

**Test.** `LoadShedderTest` and `ContainmentTest.anEdgeThatStaysShortOfCpuRefusesSomeOfAHotAppsRequestsAndNoneOfANeighbours`.

**Cost.** A starved edge refuses requests that might have been served late: 29% of the hot app's, against 11% that timed out without it.

**What is open** is shown by `open-bugs/K30-overloaded-edge-sheds-nothing.cjs`, which is expected to fail.
