# The edge's proxy

All figures are from one shared 32-core virtual machine, at load averages from 35 to 140.

## One relay, on Netty's own codec

The edge and the box do the same job: stream HTTP/1.1 with back-pressure, and know whether an app may have seen a request. So there is
one relay, and one class, `Attempt`, makes that judgement. A spike had put raw Netty level with nginx and Vert.x at 0.6 of it, so the
relay uses Netty directly. A request and its upstream connection share an event loop, and one sweep a second enforces the timeouts.

## Sending a refused request again

A handover must fail no POST and run none twice.

| option | cost |
|---|---|
| Buffer every body | Unbounded memory or a disk, and no streaming. |
| Ask the box before every body | A round trip between sites for each small POST. |
| **Keep up to 32 KiB; beyond that, wait for the box's `100 Continue`** | A round trip for large bodies only. |

The other hole is a box that closes an idle connection just as the edge writes to it. Most proxies retry idempotent requests there, which
rule 12 forbids. A box instead writes a refusal before it closes, and then ignores its input. `ReplayTest` stages the crossing. Apps cannot
do that, so a box drops an app's idle connection after one second.

## TLS

3,000 links were opened from a cold JVM to a box-side JVM that had only the quick compiler, as agents do. One run each:

| provider | time | edge CPU | edge memory | box CPU for each link |
|---|---|---|---|---|
| **BoringSSL** | 4.2 s | 7.3 s | +111 MiB | 1.6 ms |
| JDK | 12.7 s | 24.7 s | +248 MiB | 6.8 ms |

The JDK's remains the fallback where the native library does not load. The certificate is a few lines of DER, since only its key is read.

## Speed

`perf` put 58% of the edge's time in the kernel, 34% in compiled Java and 5% in BoringSSL. The largest Java method was the catalog lookup,
at 3%. That left little to tune. Variants, in requests per CPU-second over four alternating runs:

| variant | range | kept |
|---|---|---|
| As shipped then | 10,554–15,717 | |
| nginx | 13,392–15,615 | |
| Pooled allocator | 11,121–15,262 | No |
| Parallel collector | 10,638–16,054 | No |
| Netty's buffer checks off | 11,601–16,711 | No: within the noise, and the checks guard native memory |
| The JDK's TLS | 8,183–13,681 | No |
| io_uring | 14,204–19,394 | No: the most promising, but a second transport to test, and container runtimes often forbid it |

One change was kept: a short request or reply is written as one piece, and headers that a box has checked are not checked again. The
ratio of medians to nginx at 40,000 hostnames went from 0.86 to 1.00, and to Caddy from 2.9 to 4.0. The ranges before and after overlap, so
part of that is noise. The figures in `docs/edge.md` are from commit 509ed63, before `Lender`.

A later check with `Lender`, at f70933b, ran while the machine was saturated: the edge and nginx got half a core or less of their two, and
served 2,400 to 5,500 requests a second. The medians of three runs were 7,710 for the edge, 11,988 for nginx and 4,070 for Caddy, or 0.64×
and 1.9×. A starved JVM that had not finished compiling would explain that, but it has not been confirmed on a quiet machine.

## What failed

- **Memory.** With a 64 MiB cap, 1,000 held uploads first exhausted the direct buffers, and after one fix killed the process. Kept bodies
  moved to the heap and were halved, a body known to be large is no longer read ahead, a connection that was turned away stops parsing, and
  a small heap gets fewer threads.
- **Descriptors.** Pools are per event loop, so 3,000 boxes and 16 loops could have kept 48,000 idle connections. The pools now share one
  bound, and the default is at most eight loops.
- **Handshake storms.** At first each request without an idle connection dialled its own. After a bucket outage at 600 boxes, the released
  requests started thousands of handshakes, whose delay started more. `Lender` now queues them behind a few dials.
