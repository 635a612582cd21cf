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

