# K30: an edge past its peak shed no load

**Found by** [the drills](../deaths-at-peak.md).

**How it showed.** An edge with about a quarter of a core got 1,000 requests a second for one app. A bystander, whose visitors wait 3 s, got almost no answer.

**Cause.** Each pass over the sockets took seconds, and every request needs several.

**Fix.** Once a thread's passes have been slow for 2 s, an app may begin only eight requests in each late pass, and the rest are refused. The case wants nine in ten of
the bystander's 124 requests answered, which that alone did not reach. One run each, on a busy machine but a core of the edge's own:

| version | the bystander's answered | the hot app's unanswered |
|---|---|---|
| Timing only the passes that begin requests, so that it never shed | 1 | 2,731 |
| Timing every pass, and shedding only while they stay slow | 72 | 56 |
| **Shedding until nothing has been refused for 5 s** | 84 | 0 |
| The same, starting after 0.7 s (two runs) | 86, 77 | 18, 193 |

The remaining failures were in the first 8 to 10 s, while the hot app's client opens up to 1,500 connections. The guess was that one starved thread accepts them. The listen queue did hold 1,100, but
emptying it changed nothing. Each thread then made TLS connections to the box, 16 at a time, with 2% of a core, and the bystander's request waited in line behind the hot app's. On the case's own core, at a load of 55 to 70:

| change | the bystander's answered |
|---|---|
| None | 96 |
| A thread that only accepts | 98 |
| Apps take turns at new connections (two runs) | 88, 100 |
| **Both, and a thread that is late dials once at a time** (two runs) | 124, 123 |

The last change was not measured alone. The case and its control pass, with 124 each.

**Tests.** `LoadShedderTest`, `AcceptTest.anEdgesBusyLoopKeepsNoClientFromTheOthers`, and in `ContainmentTest` `anEdgeThatStaysShortOfCpuRefusesSomeOfAHotAppsRequestsAndNoneOfANeighbours`,
`appsTakeTurnsAtTheConnectionsThatAreBeingMade` and `aLoopThatIsLateMakesOneConnectionAtATime`.

**What is open.** An edge learns a connection's app only by reading it, and begins each request as it reads it. So a bystander's new connection waits behind all that a hot app's clients opened before it.
`AcceptTest.aBystandersNewConnectionDoesNotWaitBehindMostOfAHotApps` is expected to fail. Reading all before beginning any [helped a busy edge and harmed a starved one](../shedding.md#queues-for-hot-apps-which-lost).
At twice its peak, an edge with a tenth of a core [served 7% and 11% of that peak](../waiting-at-the-edge.md#what-still-stands-in-the-way).

**Cost.** A starved edge refuses requests that might have been served late: 17 to 29% of the hot app's, against 11% that timed out without it. It opens many streams to one box more slowly; not measured.
