# Holding a silent box's requests

## Problem

In 0.3.0 an edge forwarded to a dead box until its lease ran out. Every one of those requests hung and then failed, and together they
could fill the edge. With one hostname at 20 requests a second, a death failed about 150 requests.

All figures below are from the simulator unless they say otherwise: `bin/simulate scenario scenarios/silent-deaths.json`, which is 100
deaths among 600 boxes, three edges, and 2,000 Zipf requests a second, with an 8 s lease. They count the traffic's failed requests.

## When to ping

A request that has been sent cannot be taken back, so what counts is how soon the edge stops sending. A hint is the ping, because every
release answers one: a new message would have had the edge suspect every 0.3.0 box during an upgrade.

| seed 2, no probes | failed | against 0.3.0 |
|---|---|---|
| 0.3.0 | 1,901 | |
| Every 0.3 s, for 15 s after a request (354e981) | 140 | −93% |
| Every 1 s, for 15 s | 264 | −86% |
| Every 0.3 s, for 2 s (8246412) | 180 | −91% |
| **Only when requests go unanswered** | 266 | −86% |

On fresh seeds the last failed 239 against 1,809 (seed 31, −87%) and 373 against 3,351 (seed 32, −89%). That is little margin over the
target of 85%. It cannot do much better, since each edge loses the first request that it sends to a dead box, and most pairs of an edge
and a box carry under one request a second.

A ping cost the edge 48 to 53 µs of CPU over 3,000 real TLS links on a busy machine, about as much as a request. So steady pings cost a
lightly loaded edge more than its traffic does, and a drill of 600 boxes on eight cores had no such CPU to spare. That decided it.
Pings on demand cost nothing while boxes answer promptly, and at most 2,000 a second otherwise.

**A wrong measurement.** At first pings on demand looked as good as steady ones, 128 against 137. The probes that time the dark hostnames
are requests too, and started the pings at once. The table was made with the probes taken out of `DarkTimes`. A drill's count is
flattered in the same way.

## The two settings

Each by itself, with steady pings and probes, on seed 2:

| | failed | of which |
|---|---|---|
| Neither | 137 | 86 in flight, 51 refused for a known orphan |
| `orphan-wait=15s` | 86 | In flight |
| `retry-reads=on` | 42 | Refused |
| Both | 0 | |

Both are off by default. An orphan's requests are promised a refusal, and a GET can have side effects.

A hostname counts as a known orphan once its box has left the roster, not once the lease that the edge knows of has ended. The box may have
beaten since, and the seal comes later still. Refusals in that gap were 316 of 0.3.0's 1,901.

The campaign found that a read which two boxes had dropped could go back to the first, which had inherited the slot again. A request now
remembers every box that may have seen it.

## Bounds

A fixed limit for each box fails either way: 200 dead boxes fill the edge at any limit that lets one hot box ride out a pause. So a box or
app may hold a multiple of what is still free. An outage of the bucket gets a looser multiple, because then every request waits and there
is no bystander. An app may then have more requests held than its share of connections, so they leave in turn instead of being refused.

With real processes, an edge of 1,000 connections and a frozen box that got 250 requests a second, none of 317 requests for the other box
failed.

## An edge that has lost the bucket

A running lease is no evidence that the bucket works, since witnesses can extend one. So a box's word says when the bucket last answered
it. Refusing everything on that evidence alone would turn one bad credential on all edges into an outage. An edge therefore only turns
unready, and refuses once another edge has seen a newer catalog, which boxes pass on. If no edge reaches the bucket, a removed hostname
goes on reaching its old app.
