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

## On a quiet machine

`app-mix-deaths-at-peak` ran unchanged on a dedicated 32-core VM, with all the changes. One drill measured both releases, through `--launcher`. Each run found its
own peak, so the rates differ. No run broke a promise or saturated the machine, and the drill dropped no request.

| | 0.3.0 | a94d2c1 | a94d2c1 | a94d2c1 with 665a555's change |
|---|---|---|---|---|
| Seed | 8121 | 8121 | 8122 | 8123 |
| Peak; highest fixed rate that held | 13,925; 8,355 | 10,046; 6,028 | 11,619; 6,971 | 10,249; 6,149 |
| Requests a second | 5,849 | 4,220 | 4,880 | 4,304 |
| **Bystanders' failed requests** (target: none) | 7,800 | **0** | **0** | **0** |
| All other failed reads and writes | 17,415 | 871 | 909 | 1,156 |
| Reads of hostnames that no victim ever served: p99 in the worst 10 s | 30 s | 1.7 s | 6.7 s | Not measured. All reads' p99 was 6.0 s. |
| Dark p50 / p99, s | 8.37 / 11.12 | 7.82 / 10.63 | 7.62 / 10.37 | 7.69 / 11.47 |

The new edge's peak is 0.72 to 0.83 of the one run of 0.3.0, so it passed at a lower rate than the one at which 0.3.0 failed. Most of 0.3.0's failures came in the first 10 s.
In the two sampled runs of the new edge, the proxy's threads took 62 to 79% of the core, and the compiler's 4 to 24%. The longest waits came while the compiler took 17 to 20%.

## Still open

- **The margin is thin, and other work on the edges' core uses it up.** On a shared machine at a load average of 55 to 80, the same scenario failed 4,031 bystanders' requests
  at 3,868 a second. Another run there (seed 8101, load about 50) failed 11,130 at 1,749 a second. In both, most failures came after 50 s.
- Bystanders wait for seconds. The code for new connections and handshakes turns hot only at a death, and compiling it takes a quarter of the core.
  The drill's edges size their compiler's threads for the whole machine, and three compile the same code on one core.
- **An edge past its peak does not shed load.** In three runs with the flags, the edges were confined after 10 s, while still compiling. They fell behind before any death, never
  caught up, and failed 17,000 to 26,000 bystanders' requests; the last of these had the accepts mended. The two † runs without the flags got through that start, so the flags may
  lengthen the warm-up.
- Once the wait nears the clients' timeout, they hang up on requests that have just been sent. Each hang-up closes a TLS connection to a box, which the next request must open
  again. In one run an edge's connections to boxes fell from 259 to 8, and its rate to a third. Refusing connections that have waited long is the first thing to try.
  It was not built, since it would fail the bystanders that now only wait, unless its threshold were above 7 s.
