# The relay: framing, reuse and shares

## Bytes that cross between visitors

Netty gives a GET with `Sec-WebSocket-Key1` and `-Key2` a body of 8 bytes that no header states. The edge sent those on, and the app read
them as the start of the next visitor's request. Looking for the whole kind found three more ways, each with a test that failed before:

| bytes | where they stayed | now |
|---|---|---|
| A body that the decoder invents | The connection to the box or the app | Refused on both hops when Netty's length differs from the headers'. Each body is also counted against its stated length. |
| Whatever follows an app's reply in the same read | The reply decoder's buffer, ahead of the next reply | The connection is closed. |
| Part of a reply on an idle connection | The same | Any byte closes it. |
| A body that the app did not read | The app's own buffer | See below. |

`FramingTest` sends seeded odd requests, each followed by a plain one, and compares the edge's view, the box's, and that of a strict parser
that plays the app. 20,000 seeds pass (`-Dframing.seeds`). With the refusal taken out it fails at seed 67, **also with the counting left in**:
the headers alone make the box's decoder swallow 8 bytes of the next request. So the refusal is what protects, on both hops.

## When to reuse a connection to an app

`bench/servers/compare.py` showed that reuse causes most errors behind any proxy. uWSGI closes after each reply without saying so, gunicorn closes
idle connections when it recycles a worker, and Python's server in HTTP/1.1 mode parses an unread body as the next request: 71 of 200 requests
got 501 behind 0.3.0, 69 behind nginx with `keepalive` and 68 behind Traefik. Stock nginx had none, because it reuses nothing.

| option | outcome |
|---|---|
| Repeat a GET that meets a closed connection, as the peers do | Rule 12 forbids it, and it does nothing for POSTs or unread bodies. |
| Never reuse | A connection for each request, even for servers that keep theirs reliably. Not built. |
| Trust an app once a connection has stayed idle and open for a while | An idle connection blocks a single-threaded server, and gunicorn passes the trial and fails later. Not built. |
| **Reuse only on `Keep-Alive: timeout=N`** | No state. Node keeps its reuse; Go and gunicorn lose it unless the app adds the header. |

Errors over eight servers, in one run at a load average of 40 to 100:

| workload | 0.3.0 | now | the change that did it |
|---|---|---|---|
| Steady, bursts, uploads | 7 | 0 | Reuse only on a promise |
| A small body turned down unread | 73 | 0 | The same |
| 8 MiB turned down unread | 23 | 0 | A failed write no longer closes the socket before it is read |
| 10 kB in chunks | 81 | 0 | A chunked body that ends within 32 KiB and 50 ms gets a length |
| 1 MiB in chunks | 80 | 80 | It would take a disk, and the end of streamed uploads |

The last column is inferred from the statuses; the changes were not run one at a time. The box's extra CPU for a connection per request was not measured.

A full listen queue drops the SYN, and the kernel repeats it only after a second. The box gives a dial 25 ms, doubling to 400 ms, and dials again
for as long as requests wait. 200 requests at once to Python's single-threaded server took 2.4 and 2.7 s, against 13.8 and 13.7 s with 0.3.0 and 3.0 and 3.1 s with nginx.

## An app that cannot accept fast enough

A connection for each request costs Python's threaded server a new thread, which its accept loop waits for. On a saturated machine the apps in Python took
0.74 cores where they had taken 0.43 with 0.3.0, and one that got 85 requests a second fell 30 s behind.

Going back to reuse would bring back the errors above. So a box reuses without a promise only while the app's listen queue is full, only after requests without
a body, and only once two connections have stayed open through 250 ms of idleness with none closing. The verdict lasts while requests wait. A server that
passes and later closes a connection unannounced can cost a request, but only in that state. [The drill's figures](isolation.md#lowered-apps-starved-behind-other-programs)
show each change alone. `bench/servers/compare.py` was not run again; `FullListenQueueTest` plays the servers that close without saying so.

## Shares

| option | cost |
|---|---|
| A fixed cap for each box or app | Too low for one busy app, or too high for five. |
| Let anyone fill the room, and evict from the largest holder | Uses all of it, but cuts streams that an app has seen, and the edge must accept and parse a connection before it knows whom to evict. |
| **A party may hold a multiple of what is still free** | One comparison, as in a switch's shared buffer. One app alone can no longer fill an edge. |

With a factor of 1 on both levels, one app would get a third of an edge, so the edge uses 2. With an edge of 1,000 connections and 250 requests
a second for a frozen box, none of 272 requests for the other box failed.

**What failed.** Shares of the connections to boxes were first cut from the live budget, which shrinks as clients connect. A greedy app's own queue
then shrank it below what the app held, and its neighbour starved. They are now cut from a fixed figure.

## Bandwidth

Netty serves connections in turn, so an app with 200 downloads got 200 turns for each of a neighbour's. `BandwidthScheduler` gives each app 512 KiB in a pass.
`bench/proxy/run 40000 crowded`, medians of five runs of 3 s on an idle machine:

| edge | boxes | the neighbours' requests a second | their p99 |
|---|---|---|---|
| 0.3.0 | 0.3.0 | 244 | 177 ms |
| nginx | 0.3.0 | 214 | 274 ms |
| New | 0.3.0 | 212 | 183 ms |
| **New** | **New** | 3,890 | 7.5 ms; 41 ms in the worst run |

The box's one thread was the bottleneck, so the edge's turns show no gain by themselves here. Bytes were counted for each piece in these runs, and are now counted in steps of 64 KiB.

## Speed

Of the workloads that had never been timed, a new connection for each request was furthest from nginx, at about 0.6×. `perf` put 62% of it in the kernel, with
wake-ups the largest part. Each variant ran against its absence, alternately, in three series on an idle machine:

| variant | requests per CPU-second, as a ratio | kept |
|---|---|---|
| Close at once, without lingering, when the client called its request the last | 1.16, 1.21, 1.03 | Yes |
| One `SO_REUSEPORT` listener for each thread, on top of that | 0.93, 1.05, 0.95 | No. The guess was that handing connections between threads caused the wake-ups. |
| Flush before a write would pause the other side; 1 MiB downloads | 1.01, 1.00, 1.03 | No |
| The same; uploads | 0.95, 1.02, 0.99 | No |

**Still open.** Small requests run at 0.86 to 0.96 of 0.3.0's rate. The profile is flat: the maps of `Shares` and `SocketQueue` are about 1.3%, and
`Attempt.receivedHead`, which now also tells the router of the reply, 1.4%. `Via` and `Date` are two more headers to write. The rest is not explained, and the
relay's changes were not timed apart from the router's. Counters kept on an object for each box and app, found once per request, are the first thing to try.
