# When an edge may shed

## The problem

While a lost site was rebound, hot hostnames on healthy boxes got 503 `overloaded`: [0, 14, 7 and 954 of them](costs-0.6.0.md#the-lost-site) in four runs, against none with 0.5.0.

The first guess was the edge's accounts for held requests and connections. It was wrong. Two runs of seed 661948751, with 600 processes on a shared 32-core machine,
logged every refusal by those accounts, and every pass of an edge's thread that took over 100 ms. No account refused anything.

| run | the shedder's measure, of the 2,000 ms that arm it | its rule would refuse | refused |
|---|---|---|---|
| The old rule | 1,984 | 0 | 0 |
| The new rule, logging what the old one would do | 2,000 | 48, of which 43 for the hottest app | 0 |

The second run had 204 slow passes, of 309 ms on average. They held 1,445 TLS handshakes with heirs, 5,818 requests that had been held, and 9,752 new ones.
The busiest app of each pass had 11% of the new ones. The shedder asked only whether passes were slow, and then refused any app with over eight requests in a pass.
That relieved nothing, and each refusal prolonged it by 5 s. So a slower host made 954 refusals of 14.

The shedder is the same in 0.5.0. Why that release stayed under the threshold was not traced; its runs were not instrumented.

## Options

| option | outcome |
|---|---|
| Arm after more than 2 s | Not tried. A slower host would pass any threshold, and [a starved edge](bugs/K30-overloaded-edge-sheds-nothing.md) would be relieved later. |
| Refuse only an app that has most of the requests | Not tried. Three hot apps would never be refused. |
| **Refuse only while what would be refused outweighs all other work** | Kept. A handshake counts as 32 requests, which is an estimate. In the run above the balance stayed between -712 and -1,572. |

`LoadShedderTest` has the traced pattern, a burst of handshakes beside one busy app, and several hot apps.

## A lone hot app

`ContainmentTest`'s starved edge, with 40 clients of one app, now and then refused nothing. The balance counted an app's first eight requests of a pass as other work, so
n requests of a lone app gave n - 16. Clients that fall into three groups bring about 13 to each pass, and were never shed, however slow the passes.
Now an app's ninth request takes those eight back, which gives n - 8. That follows from the arithmetic; no failing run was traced. `LoadShedderTest` has the case.

It does not bring the lost site's refusals back. Each hot app gains 8 in a pass, or 16 with the halving, and the traced balance never rose above -712.

## Queues for hot apps, which lost

To close [K30](bugs/K30-overloaded-edge-sheds-nothing.md), a pass began only its first 16 requests as it read them. The rest queued by app, and each app began eight at the end of a pass.
The code runs from the commit "Queue a hot app's requests, so that an edge past its peak serves the others" to "Go back to shedding without queues".

On an edge with a whole core it worked. Beside 3,000 clients of one app (`bench/proxy/run 40000 overload`), four bystanders got 173, 487 and 1,161 answers a second, against 29, 45 and 57. Behind nginx they got none in runs of 1 s.

On an edge with a few percent of a core it failed. One app got 1,000 requests a second, and a bystander 124 in all. One run each, at load averages of 50 to 120:

| rule | the bystander's answered | the hot app's unanswered |
|---|---|---|
| **No queues** (three runs) | 123, 123, 124 | 0 |
| Further turns for a sixteenth of a pass's time; newcomers are refused once the oldest has waited 1 s | 79 | 11,331 |
| The same by the thread's CPU time, since waiting for a core had passed for other work | 81 | 17,574 |
| Those that have waited 2 s are refused, and from then on those that wait 50 ms | 102 | 13,629 |
| The same, armed also by 2 s of slow passes that leave a queue (two runs) | 79, 3 | 15,720, 11,345 |

The likely cause, which was not traced: a client that is kept waiting opens another connection, and that costs more than a refusal. Once the hot app's clients time out, the bystander waits behind them in the listen queue, where no
rule of ours reaches. A next try could queue only while no pass is slow, and refuse as today otherwise.

## Requests that wait for starts

The same loss can fill an edge in another way. A request that waits for its app's start holds a client's connection, a connection to the box and one of the box's places.
With real containers that lasts minutes, for thousands of apps. Shares bound each app and each box, but a party that holds nothing always gets in, so a long tail leaves nothing free.

| option | outcome |
|---|---|
| The edge bounds requests that have no reply yet | Not built. It cannot tell them from long polls. |
| The box says that a request waits, and the edge cancels those that it has no room for | Not built. A cancelled request may just have reached the app, and would get a 502. |
| No request waits at a box; one for each app polls | Not built. Thousands of apps would each poll twice a second. |
| **The box gives a request back after 0.5 s, and the edge sends it again with a seat if it has one** | Kept. It costs one round trip, during the start. Those with no seat asked once a second, which [starved the start](waiting-at-the-edge.md). |

In `ProxyTest`, 200 visitors of 100 orphans meet an edge with 96 connections, and eight requests of a bystander on the same box are then open at once. `LongStartTest` has the box's half.
No lost site of real containers was run for this.
