# Boxes that only dial out

## The problem

Boxes sit in networks that reach only the bucket, yet every edge had to be able to connect to every box. Whatever replaced that had to keep
silence, reachability, witnesses, back-pressure, upgrades in place, and the rule that no request is sent twice. All of those are argued in terms of
one TCP connection for each request or link.

It was built in f4db03ba, taken out for a release without features, and ported in 11e73843.

## The options

Only the last was built. Multiplexing and spares lost on paper, so their figures are arithmetic.

| | a new connection | idle sockets at an edge, for 3,000 boxes | why not |
|---|---|---|---|
| The edge dials, as before | 2 round trips | 3,000 | |
| Streams multiplexed on connections that the box opens | none | 27,000: one for each of 8 loops, and the link | A second layer of framing and flow control on every request. One lost packet stalls every app. The relay's half-closes, resets and questions to the kernel would all need stand-ins. |
| The box parks spare connections | none, until a burst has used them | 3,000, and 3,000 for each spare | A burst still needs a way to ask for more. A spare says nothing of whether a new connection can be made, which is what a trial dial asks. |
| **A control connection, and a call-back for each dial** | 3 round trips | 6,000 | |

Connections are pooled for two minutes, so the extra round trip is rare. A call-back begins with a ticket of 16 bytes. After that the edge is the TLS client and pins the key,
and the box treats the socket as one that it accepted. The relay and the links changed by one interface, `BoxDialer`.

## Finding the edges

Edges poll the directory every second. If 3,000 boxes did, that alone would be the whole budget. So each answer to a ping carries a digest of the addresses,
and a box reads when that changes. Unprompted reads come to 0.3% of the budget at 600 boxes and 1% at 3,000, or ten times that while no edge runs and the bucket is well.

A box dials an address, and then judges the key. So an edge that restarts with a new key needs no hint, and one with `--data` needs no bucket.

## Upgrading an edge

The new process links to every box before it has the port. A retired one needs new links for as long as it carries a WebSocket, since a box that is upgraded hangs up.

| option | verdict |
|---|---|
| Every process accepts, and the box retries until it meets the right one | Nothing makes the kernel fair, and there may be 17 processes. |
| A port for each process | No firewall would be open for it. |
| The acting process relays bytes for the others | The new process's connections would end with the old. |
| **It passes each call-back's descriptor over a Unix socket** | The only one built (`Siblings`). |

## What the port changed

| change | why |
|---|---|
| Both flags end the process on a cluster of format 3, before it has written anything. | An edge of 0.6.1 cannot reach such a box, and would drop the other edges' addresses from the directory. |
| The box sets the segment size of its connections. | The dialer's limit binds both ends, and a NAT is often a tunnel too. |
| A call-back has twice the time of a direct connection. | It takes two round trips. |
| An edge keeps four control connections of a box, and closes the oldest. | A member could hold any number. |
| An edge turns boxes away until its key is in the bucket. | Each would read the directory in vain, and then wait its turn to read it again. The gain was not measured. |
| The simulator runs the shipped `EdgeFinder` and `DialPace`, on models of the connections. | No seed had met a call-back. They have a size of their own, `nat`, so other seeds draw what they did. |

Early runs, standing heirs and proven routes needed nothing: they go by the link's silence and its messages. The Java library and `up` have no such option.

## Figures

All real runs are from a 32-core machine at a load of 50 to 120. Elapsed times are therefore only rough, and CPU times are high.

| | listens | dials out |
|---|---|---|
| Simulated, mean dark time of 20 seeds with 6 boxes: a power cut | 7.30 s | 7.29 s |
| With witnesses | 3.63 s | 3.61 s |
| With `witness-lease=1s` too | 1.18 s | 1.16 s |
| An agent's crash | 0.51 s | 0.51 s |
| One drill of 15 boxes with `witness-lease=1s`, 8 power cuts: dark time at p50 and p99 | 1.15 s, 1.67 s | 1.22 s, 1.58 s |
| Failed requests in it, of 2,500 | 15 | 13 |
| Its bucket requests a second | 60 | 61 |
| Its share of a core for a box with its guard | 6.1% | 6.9% |

`python3 -m bench.dial_out` takes turns between the two kinds behind one edge, and counts all the CPU of edge and box, about 250 µs a request. Dialling out cost 1.053 times as much in 80 rounds,
and 0.985 in 32 rounds with the names swapped. That is 1.02, with a standard error of 0.01.

`bin/simulate campaign 1 1500 --size nat` had no failure. Nor had one short audit with witnesses, in which two of the four boxes dialled out.

The rest are from f4db03ba.

| | listens | dials out |
|---|---|---|
| CPU of edge and box for a request, `python3 -m bench.dial_out`, median of 7 | 184 µs (155 to 194) | 187 µs (174 to 200) |
| The same run: median failover by kind of heir, for two dead boxes | 6.33 s, 7.36 s | 6.48 s, 7.34 s |
| One drill of 60 boxes, longest dark time: two power cuts | 7.32 s | 6.99 s |
| An agent's crash | 1.00 s | 0.75 s |
| A box cut off from the edges | 2.69 s | 2.93 s |
| Bucket requests a second | 139 | 143 |

In a drill of 300 such boxes with witnesses, one of three edges was upgraded between two power cuts. None of 12,000 requests failed, and the longest dark time was 4.3 s.

With 3,000 dialers and one port, and no fleet behind them:

| at the edge | CPU |
|---|---|
| Answering every box's pings | 9% of a core |
| A call-back, beyond the 0.56 ms of the loop that shakes hands | 0.06 ms |
| The same through a sibling's port | 0.28 ms |

The pings are the price of noticing a dead connection in 4 s. Only the box can replace it.

## Wrong guesses

**"Closing the oldest stranger is enough."** It failed twice, on the fleet's own connections.

- A burst of 200 call-backs was accepted before any ticket was read, and pushed its own first members out. Awaited call-backs now add to the room.
- 3,000 boxes dialled a restarted edge that had room for 600. Each began a handshake and pushed out one that was half done. The edge now turns a box away
  unheard while it is behind, which costs it little.

| until all 3,000 are connected, two runs | seconds | CPU on handshakes |
|---|---|---|
| Oldest gives way | 23.7, 21.9 | 12.3 s, 14.5 s |
| And newcomers are turned away while 32 are queued | 5.8, 4.5 | 2.9 s, 3.5 s |

**"A box's new control connection replaces its last."** Stopped edges stay listed, so two addresses can lead to one edge, and the two connections would oust each other for good.
The edge keeps both, and uses the newer.

**"Closing the idle connections is enough when a NAT restarts."** The box was back within its lease, so nothing ended the busy ones. A request got 504 after a minute, and an event stream stayed open and silent.
Both ends now probe, and close a connection that has acknowledged nothing for 25 s (`KeepAlive`). `TCP_USER_TIMEOUT` was not used, because it also counts the time for which a slow reader keeps its window shut.

**"A request costs 5% more, and a death 0.4 s."** Two runs of the benchmark said so. Both went with the boxes' names or places, and not with their kind: one box spent nearly twice the others' time on its protocol thread, and the deaths were equal once the kinds were swapped.

**"`@Format4` can go on any field."** An edge's profile has a field `format` of its own, so the stamp wrote it twice. Jackson takes that only while some other field is absent.
So only an edge with `--data` made the directory unreadable, and the next writer emptied it. The stamp is now left out where the record says 4 itself (`FormatTest`).

**"An edge that starts from its disk never renews its entry."** The port's commit says that it fixes this. The test for it passed without the fix, since reading the saved roster already starts the renewals. Both were removed.

## What is left

A stranger who opens connections as fast as the edge accepts them can keep boxes from making new ones. Established ones carry on.

A NAT that drops a flow in silence costs up to 5 s of held requests, since only the box can dial again, and it waits for three pings. An edge replaces the link to a listening box sooner.
In the simulator no app moved for that, with any lease.

The simulator models neither `Siblings`, nor the bounds on strangers, nor requests on a pooled connection that a NAT has forgotten. `TunnelTest`, `DialOutIT` and `NatIT` have those.
