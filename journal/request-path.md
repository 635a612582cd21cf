# The request path in 0.6.0

The targets were 1.1× nginx's requests per CPU-second for an edge, 0.9× with new connections, and nginx's cost for a box with `keep-alive=on`. **All three are missed.**

## Method

`CORES=4 SECONDS_EACH=1 ROUNDS=7 bench/proxy/run 40000 WORKLOAD`, on four reserved cores of a 32-core AMD EPYC virtual machine whose other cores were busy. The proxies take turns on one core. Each does the same work: routing by `Host`,
forwarding headers and mutual TLS to real boxes, or in a box's place, mutual TLS and kept connections to a Node app. To shorten the warm-up, all but the first series let the JVM's compiler threads use other cores.
Rates swing by a third from minute to minute, so a ratio is the median of those of the rounds, and **a difference under 0.1 may be noise**. No request failed.

| requests per CPU-second | Lamplighter | nginx 1.22.1 | HAProxy 2.6.12 | against nginx | before this work, by medians |
|---|---|---|---|---|---|
| `small` | 20,278 | 22,960 | 18,709 | 0.88× | 0.77× |
| `connect` | 10,958 | 15,686 | 14,952 | 0.65× | 0.62× |
| `box` | 11,410 | 31,558 | 30,610 | 0.37× | 0.36× |

## The edge

`perf` put 54% of `small` in the kernel, 44 points of it in the two sends, which on loopback also deliver and wake the peer. Compiled Java had 37%, and BoringSSL 3%. Only the catalog's lookup stood out.
In `connect`, the accepting thread had 18%, and switches between threads 11%.

| change | workload | without | with | kept |
|---|---|---|---|---|
| Remember recent lookups (`RecentLookups`). Two series, of a build that looked most requests up twice, so today's gain is smaller. | `small` | 0.79× | 0.90× | Yes |
| Send at the end of a pass. Probably the peer is then woken less often. | `small` | 0.90× | 0.98× | Yes, but for a box's replies, which follow the check of its lease at once |
| The accepting thread rests 0.5 ms after each batch | `connect` | 0.65× | 0.69× | Yes. A new connection may wait that long. |
| Transparent huge pages | `small` | 0.98× | 0.99× | No: 25 MB more |
| Netty's pooled allocator | `small` | 0.79× | 0.78× | No |
| Without the flags that keep compiled code through [a death at peak](deaths-at-peak.md) | `small` | 0.79× | 0.86× | No |

The rest is spread over Netty's codec and pipeline, with no method above 1.3%. For each new connection Netty also makes nine system calls besides accept, read, write and close.
Reaching the targets would take a codec and a socket layer of our own, or io_uring.

## The box

A box runs only the quick compiler, and 55% of its time is then compiled Java, again with no hot spot.

| | quick compiler | with the optimising one |
|---|---|---|
| `box`, against nginx | 0.34× (81 µs) | 0.62× (44 µs, and still compiling) |
| Agent and guard under that load, with no start-up cache (PSS) | 155 MB | 190 MB |
| An idle agent's private memory | 66 MB | 77 and 82 MB |
| Its CPU, a minute after its start | 26 ms a second | 40 and 53 |

Most boxes are nearly idle, and their memory and [CPU](bugs/K27-boxes-short-of-cpu.md) have targets too. So the optimising compiler stays off, and `bin/lamplighter` says when to turn it on.

## Late writes to an app

An outside case found that 7 to 12% of 8 MB uploads lost an early answer of no length, once writes were sent at the end of a pass. Writing to an app at once again ends that; the edge still puts its writes off.
The exact order of errors was not traced, and the box's figure above is from before this change.
