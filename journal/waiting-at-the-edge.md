# Waiting at the edge

## The problem

On separate machines at 80% of the peak, the busiest orphan never came back while its traffic lasted. Edges sent each request that waited for a start to the box again every second,
so the heir's agent took 70% of the core and the start 16%. After a planned move, `overloaded` refusals were sent again every 10 to 250 ms, and a box that could serve 750 a second served 50.
In both cases the box's load followed the number of visitors who waited.

Two benchmarks show it on four cores. `bench/overload/orphans` has a box of one core inherit six busy containers, whose starts need 12 s of CPU. `bench/overload/run` offers a box twice its peak.
**Every time below is one run, on four cores of a shared machine of 32, and is rough.** "Load" is that machine's load average.

**The floor.** Mock-ups put the last orphan's at about 20 s, counting the starts and the heir's own traffic. Orphans that are back also have their traffic and their backlog served. At the 0.85 to 1.1 ms that a request cost
the box in these runs, that makes about 30 s. To put the backlogs off would save up to 6 s, but their visitors would give up meanwhile.

## The design

An edge keeps a `Line` for each app and box. It only delays or refuses requests that no app has seen.

| when | the edge |
|---|---|
| The app is starting | Seats one request at the box, and sends another every 1 to 4 s with the number of newcomers, which the order of starts uses. Requests that were held for a new owner join the line before any refusal. |
| The app gets that request | Hears a 102 from the box, since the answer may be a long poll's. Newcomers then go straight through. Those who waited go through a `Window` of six, which widens by two a second, and quickly while no answer comes. |
| The box has no place | Learns a `Ceiling` from how many requests it had open there, and refuses beyond that by itself. The ceiling rises again, and lapses after 3 s. |
| The box gives requests back for a move, its lease or the bucket | Sends 50 of them a second again (`Resends`). The rest take the box's word, and ask for themselves about three times in a hold. |

A box of 0.7.0 sends no 102. The edge then doubles its requests each second for as long as none is given back.

## How to release a backlog

`bench/overload/orphans`, at 600 requests a second. Other fixes to the agent and to the order of starts landed between the rows, so only the bystanders' columns compare the designs.

| release | last orphan dark, s | bystanders' failed requests | their slowest, s | load |
|---|---|---|---|---|
| No line | Four of six were dark after 60 s. | not counted; 8,569 failed in all | | not noted |
| A window that doubles every 0.4 s (4165fab4) | 41; 44; 45 | 0; 173; 142 | 0.7; 2.3; 2.7 | 112; 72; 56 |
| Strictly in order, with a window of four and a least pace that empties the line in 10 s (1fb4346a) | 40; 49 | 0; 286 | 0.6; 4.3 | 42; 88 |
| **Newcomers pass, and the window widens while no answer comes** | 38; 37 | 0; 0 | 2.3; 0.5 | 72; 104 |
| Apps that answer in 500 ms: the window that doubles | Three of six were dark after 50 s. | 0 | 2.2 | 167 |
| The same apps: the last design | 47 | 706 | 7.1 | 293 |

**The wrong guess** was that a window which is too wide only costs a queue. Each further request needs a connection, and a handshake costs a box several requests. In the runs that failed bystanders, four orphans became ready
together. In one that was traced, the heir made about 2,000 connections in 7 s and served 150 requests a second meanwhile. So nothing may widen a window merely because time passes while the box is busy.

A fixed window had starved slow apps in the mock-ups. Letting newcomers pass ends that, whatever the window does. Its price is order: a newcomer is served before those who waited.

## Overload

`bench/overload/run`, with a Node app and 875 places unless a row says otherwise. The share is over the overload's 20 s, of which the first two to four go to handshakes.

| case | build | served, of the peak | well again, s | refusals at the box; in all | load |
|---|---|---|---|---|---|
| One app | new | 87%; 83% | 1; 2 | 1,224; 19,798 | 74; 112 |
| One app that takes no CPU of its own | new | 84% | 1 | 1,275; 34,421 | 51 |
| Twenty apps | old | 89% | 3 | 7,192; 7,192 | 71 |
| | new | 88% | 5 | 1,797; 8,573 | 82 |
| Twenty apps, 2,048 places | new | 90% | 6 | 2,198; 14,158 | about 50 |
| One app, drained to a cold box as the overload begins (`MOVE=1`) | old | **10%** | over 15 | 291,283; 14,097, and 14,568 failed | about 70 |
| | Newcomers wait in line for as long as any request | 72% | over 15 | 2,111; 13,036 | about 70 |
| | They wait 10 s at most, strictly in order | 50% | over 15 | 3,040; 23,104 | 189 |
| | **They wait 10 s at most, and pass when there is room** | 69% | 10 | 2,179; 22,720 | 69 |

So the collapse took a move. Without one the old build already served most of its peak, since a refusal is cheap beside these apps. With a move, the first 4 s go to the cold heir's start and handshakes, and it then serves 85 to 90%.
For ten seconds after a move or a start, requests wait for room and are not refused at once, because a move is to fail none.

## In the simulator

`ModelRelay` charges a box 0.2 ms to read and answer a request, 0.45 ms more to pass it on, and 3 ms for a connection. The first two come from the agent's share of the core in the runs on separate machines; the third is an estimate.
`WaitingCostsNothingTest` bounds the result. The last of six orphans is back after 33 s, and the heir is sent no more requests than there were visitors. An overloaded box serves 950 of 950 a second, and refuses 10 by itself.

## What still stands in the way

- **The heir's core.** It is full from the notice until the last start, and serving takes about half of it.
- **Handshakes.** A slow app needs a connection for each request that is open, so its return costs hundreds. The one run with such apps failed bystanders, on a machine that was saturated. A stall also counts as silence, and widens the window.
  A 102 for every request of a backlog would tell the two apart; that was not tried. Several requests on one connection would end the whole kind.
- **[An agent that is itself the bottleneck](bugs/overloaded-agent-refuses-late.md)** refuses late.
- **An overloaded edge** ([K30](bugs/K30-overloaded-edge-sheds-nothing.md)) is no better. With a tenth of a core (`EDGE=1`) it served 7% and 11% of its peak. It could serve 1,509 requests a second or refuse 7,121, so at twice its peak
  73% is the most that refusing can leave.

**Cost.** Each request takes a lock three or four times at its edge; that was not measured. The backlog of a slow app, or of long polls, takes up to about 10 s to be sent, where all were sent at once.
