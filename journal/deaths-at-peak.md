# A death at the edges' peak

## Problem

In `scenarios/app-mix-deaths-at-peak.json`, three edges share one core at 70% of their peak. At the same 5,120 requests a second on a dedicated machine,
bystanders failed 76,167 reads, against 46,716 with 0.3.0. Nothing failed before the first death, and the edges logged no warning.

## Cause

The JVM's optimising compiler leaves out each branch that has never been taken, and each type that it has never seen. A first death takes dozens of them, in the
router, Netty and the JDK. The JVM throws the request path away, runs it slowly, and compiles it again. The compiler's threads took 50 to 77% of the core for
20 s and more, and the proxy's got about 25%. The listen queues filled, and clients timed out while connecting.

A second fault made it worse. Netty 4.2's epoll listener accepts one connection in each pass of the event loop, since it takes the new descriptor's number for a
count of bytes and concludes that no more are waiting. Each held request makes its client open another connection, and a busy loop's passes are long.
Raising `maxMessagesPerRead` alone changes nothing; `AcceptTest` saw 1 of 50.

**Wrong guesses.** The edge whose metrics were sampled never counted more silent boxes than had died, held a few hundred requests, and opened few new connections to boxes.
So false suspicion, the release of held requests and handshakes with heirs did not start it, and they were left alone.

## Options

The drill had 18 boxes with the demo app, 360 hostnames, and three edges on one core, at a fixed 3,000 requests a second (about 70 to 85% of that core). Three boxes
lost power within 12 s. Each row is **one run**, with seed 41, on a machine shared with other work. The p99 is of bystanders' reads in the last 25 s.

| edge | bystanders' failed requests | their p99 | the compiler's share of the core after the deaths |
|---|---|---|---|
| 0.3.0 † | 113 | 21 s | 37 to 75% |
| Before † | 4,928 | 30 s | Up to 77% |
| Before | 1,821 | 30 s | Up to 79% |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` † | 0 | 13 s | 15 to 37% |
| And `-UseTypeSpeculation` | 0 | 15 s | 7 to 59% |
| And 64 accepts in a pass | 0 | 12.5 s | 7 to 41% |
| **And `FailureClasses`, `-ProfileExceptionHandlers`** | 0 | 7.3 s | 5 to 34% |

† The edges warmed up for 10 to 15 s before they were confined to the core. In the other rows they had about 35 s.

Only the first step is clearly larger than the noise. The later ones were kept for what `-Xlog:deoptimization=debug` and `AcceptTest` show them to remove.

`-UseTypeSpeculation` also lowers `TypeProfileLevel`, so the JVM silently refused the start-up cache, as `ReleaseIT` showed. Taking the flag out brought back failed type guesses, as `EdgeIT` showed.
So the launcher now pins the level as well. The last three rows were run without that pin.

Not built: the quick compiler alone, which never speculates but gives slower code; a lower priority for the compiler, which could leave a saturated edge in slow code for
good; and a rehearsal of failures at start-up, which would have to take every branch.

## The price

`bench/proxy/run 40000 small`, with the first three flags and the accepts, against the edge before: medians of 14,602 and 16,488 requests per CPU-second, or 0.89×.
The seven pairs of 3 s ranged from 0.81 to 1.06×, on the shared machine. A few percent more machines are cheaper than edges that all collapse at the same death.

## Still open

- **The target is still missed.** With all the changes, `app-mix-deaths-at-peak` itself failed 4,031 bystanders' requests, of 309,456 requests in all, at 3,868 a second. Nine in ten of
  all failures came between 50 and 75 s. That was on the shared machine at a load average of 55 to 80, so it does not compare with the dedicated one's figures.
  An earlier try ended before time 0, when a stall in the first step of the ramp left no rate that held.
- Bystanders wait for seconds. The code for new connections and handshakes turns hot only at a death, and compiling it takes a quarter of the core.
  The drill's edges size their compiler's threads for the whole machine, and three compile the same code on one core.
- **An edge past its peak does not shed load.** In three runs with the flags, the edges were confined after 10 s, while still compiling. They fell behind before any death, never
  caught up, and failed 17,000 to 26,000 bystanders' requests; the last of these had the accepts mended. The two † runs without the flags got through that start, so the flags may
  lengthen the warm-up.
- Once the wait nears the clients' timeout, they hang up on requests that have just been sent. Each hang-up closes a TLS connection to a box, which the next request must open
  again. In one run an edge's connections to boxes fell from 259 to 8, and its rate to a third. Refusing connections that have waited long is the first thing to try.
