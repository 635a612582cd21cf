# Handing over at a quiet moment

**Problem.** 0.3.0 closed a slot and then waited for its slowest request. One long poll stalled its app, and every neighbour, for the
whole drain timeout. Event streams were cut at once, although an answer streamed to a POST cannot be resumed. Only one copy of an
app may run, so the old and the new box cannot overlap as they do behind an ordinary load balancer. Somebody has to wait.

## Who waits

| option | built | outcome |
|---|---|---|
| Close, then wait for what is in flight | 0.3.0 | Everyone waits for the slowest. |
| Admit everything until the requests that were already long have ended, then close | no | A client polls again the moment that it is answered. With two such clients a young poll is always open, and it is cut or stalls the slot. |
| Hold the app that has a long request, and admit its neighbours | no | Spares the neighbours, but a chat's page loads wait for its polls. It remains as the fallback for an app whose long requests have many paths. |
| **Hold only requests like the long ones** | yes | The next poll waits, which its client cannot tell from a slow poll. Quick requests wait only for the move itself. |

"Like" is the same method and path, less the query and any part with a digit. It is learnt from the requests in flight during the
wait, so a request in quiet times pays nothing for it. The requests are held in the box and the tenure stays open, so the wait can be
called off. That is what lets rebalancing cut nothing: a slot that has closed has already cut its requests.

Rebalancing that waits passively for a gap was ruled out on paper: an app with overlapping 4 s answers never has one, so a new box would
never fill. It holds requests as a drain does, and gives up where a drain would cut. The owner then writes itself back as heir.
Leaving the other heir in place needs no write, but that heir would read the binding every 3 s for ever, and `status` would never settle.

## Measured

Nine boxes, 90 apps of `examples/app-mix` without its artificial loading delays and its Java app, two edges, and the store's reference profile.
400 requests a second for 70 s, beside 15 each of polls and streams of 1 to 8 s, and WebSockets. Six boxes are drained and started again.
The three variants of a seed ran at the same time on one shared 32-core machine. It was three quarters busy for the first seed, and
saturated for two thirds of the second. Waits include the app's own start, and for one app in four a fetch of 0.8 s.

| variant | reads that met a handover, p50 / p99: seed 9101 | seed 9102 | all reads, p99 | WebSockets cut with no close frame |
|---|---|---|---|---|
| 0.3.0 | 1.56 / 6.92 s | 1.76 / 7.16 s | 1.12, 1.19 s | 21, 9 |
| Quiet moment | 0.52 / 2.48 s | 0.90 / 2.99 s | 0.19, 0.54 s | none |
| Quiet moment and `--app-prepare` | 0.40 / 0.68 s | 0.71 / 1.35 s | 0.12, 0.28 s | none |

No read, write, poll or stream failed in any of them. `scenarios/app-mix-deploy.json` as shipped, whose apps take up to 3 s to start, lost none of
95,000 requests and 1,168 polls and streams, and its reads that met a handover took 0.69 s at p50 and 3.0 s at p99.

A held poll or stream waits for the longest one ahead of it, up to the drain timeout. Those waits are not in the table.

## Preparing

An heir must learn which apps are awake, and boxes have no catalog.

| source | why not |
|---|---|
| The binding's committed states | Misses apps that never commit, and names those asleep. |
| The catalog's pages for the slot | More reads, and up to 61 apps a slot of which few are awake. |
| An edge's hint | Needs an edge, and says only what is asked for during the wait. It would add the sleeping apps that are wanted, which go unprepared now. |
| **The owner's beat** | Chosen: one read for each owner, and only on boxes that prepare. The same list serves `apps top`, `status` and rebalancing. |

The list was first 128 objects in every beat. At the reference size that took beats past 8 KiB, where the store's audit log leaves a body out,
and drills could no longer see a seal. Entries are now arrays, within 4 KiB, and boxes that do not prepare list 20 and any that fail or hold streams.

A slot with no long request is quiet at once, which leaves its heir no time. Boxes cannot tell each other that they are ready, so the
owner waits a fixed `--prepare-lead`. Its apps serve meanwhile, so that costs only the drain's length.

After a silent death the heir prepares once it is named as standby. In one run of three real boxes that was 3.7 s after the power cut, and the
apps were served at 6.6 s, so a fetch of up to about 2.5 s costs nothing.
