# One connection to the app for each request

0.4.0 reused an app's connection in three cases: on its `Keep-Alive` promise, after a trial while its listen queue was full, and always for a driver's app at an address of its
own. That gave visitors [each other's pages](bugs/F11-head-body-reaches-another-visitor.md), and failed requests [after an upload](bugs/F74-unread-body-fails-next-visitor.md)
and [after an outage](bugs/F75-outage-gives-502-to-node-apps.md).

A connection may carry another request only if both ends surely agree where the last exchange ended. Between edge and box they do, since both are ours.

| option | outcome |
|---|---|
| Repeat the request that fails | It may have been seen, and a wrong page is no failure. |
| No reuse after a HEAD, a 204, a 304 or a request with a body | Mends the cases that were found. But Node lets an app write past its `Content-Length`, and nothing can see bytes that have yet to arrive. Not built. |
| Reuse only after a chunked reply | Keeps the pool, and its races with a freeze and with the app's own timers, for few replies. Not built. |
| No reuse (2c522d5) | Nothing is left to be wrong, but it starved busy Node apps; see below. |
| No reuse, but for a busy app that proves where its reply ended | 0.5.0. It failed requests of apps that had not asked for it. |
| **No reuse, unless the app's owner says** | |

The box sends no `Connection: close`. Some servers would then end their replies by closing, which hides a crash.

## The proof

An independent test ran a Node app that works in slices of 20 ms, at 150 requests a second. Node accepts one connection in each turn of its loop, so with no reuse two thirds failed, where 0.4.0 failed none.

Node answers an unknown `Expect` with 417 by itself, and only after the app has ended the reply before. So the box sends such a request behind the reply. If the very next bytes are that
answer, the body was read and nothing trails the reply. It does so only for an app with eight connections open that promises `Keep-Alive`. That test then passed: 2,875 of 2,875, at a median of 20 ms (`ProbeTest`).

Later tests narrowed that to apps that [cannot accept in time](bugs/F131-node-app-closes-kept-connections.md), and added [uvicorn](bugs/F146-busy-uvicorn-app-starves.md).

Two risks remain for those. One that blocks its loop beyond its `keepAliveTimeout` closes kept connections unread, as it does behind any proxy. And the answer carries no secret, so an app
that writes a visitor's bytes past its stated length could be made to imitate it.

The same test found that a driver's `list` which failed for 2 s got an app at its own address killed as not listening, since every request needed one. A failed listing is asked again (`FailedListingTest`).

## The owner says

0.6.0 deletes the proof, the trial for lag and the fingerprint of uvicorn. No guess can be safe: the proof says where a reply ended, and not that the server will read on.
Real servers got 150 requests a second for 8 s, from clients that wait 5 s. One run each, and no answer was wrong or a 502:

| the app | Node 20, answered | uvicorn on uvloop |
|---|---|---|
| Works 4 ms within each request | all 1,206 | all 1,129 |
| Works between requests, in slices of 20 ms | 325 of 1,104 | 373 of 1,008 |
| The same with `keep-alive=on` | all 1,112 | all 1,088 |

So the middle row is the price, and the changelog has its upgrade step.

One question stays: whether a run reads chunks (`ChunkedUploads`). Without it, duplex exchanges with Node [would hang](bugs/K14-chunked-upload-arrives-empty.md). Nor can `keep-alive=on` imply it:
Django behind gunicorn keeps connections, and takes a chunked body for an empty one.

## Cost

A Node app that answers at once, and 32 clients in a closed loop for 10 s. One run each at a load average of about 50 on 32 cores, so the rates are rough.

| app | | requests a second | mean time | box's CPU for each | app's |
|---|---|---|---|---|---|
| On `$PORT` | 0.4.0 | 4,258 | 7.5 ms | 153 µs | 59 µs |
| | No reuse | 2,797 | 11.4 ms | 317 µs | 192 µs |
| A driver's, at its own address, with a `list` of 50 ms | 0.4.0 | 7,298 | 4.4 ms | 124 µs | 53 µs |
| | No reuse | 219 | 146 ms | 789 µs | 324 µs |

The last row is the wait for a listing, which up to 256 connections of an app share. Publishing the app on `$PORT` avoids it. Servers that never promised anything pay as before, but for
those that cannot accept fast enough: 200 visitors of Python's threaded server got about 260 answers a second, and none failed.
