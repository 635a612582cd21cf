# F131: a busy Node app that closed a kept connection failed the request on it

**Found by** an independent test of clients, with workers that are replaced as `pm2 reload` does: 3 and 18 of 12,000 requests got 502. A loop that blocks beyond `keepAliveTimeout` does the same.

**Cause.** Every Node app with eight connections open had them reused. The probe proves where a reply ended, and not that the server will read on.

**Fix.** **Partly fixed.** Connections are reused only for an app that cannot accept in time: one that goes on answering for 250 ms while a probe on a new connection waits (`AcceptLag`). The script gets 200 for all of 14,287.

**What is open.** An app that does lag still loses such requests: 18 of 1,405 in `open-bugs/F131-lagging-node-app-closes-kept-connections.cjs`, which is expected to fail. So does one at a driver's own address.
So does a server that shuts down with new connections unread: uvicorn with `--limit-max-requests 200` lost 3 of 3,898 requests in 20 runs, and 82 and 425 of about 3,900 when slow requests made hundreds queue for each next run.
Sending the request again needs proof that it was not read, and none was found:

| option | why not |
|---|---|
| A probe just ahead of the request, whose missing answer is the proof | Tried on Node 20: the handler of a pipelined request finds `res.socket` null. |
| `Expect: 100-continue` on the request | The app sees the header, and may pass it on. |
| A reset before any reply | An app that has acted can send one too. |
| The kernel's word that the close came before our bytes were acknowledged | Sound, by reading, but a blocked app's kernel has acknowledged them long before. Not built. |
| Sending the request's last bytes only once the app has read its first | By reading, the loop can block between the two reads, and its timer still fires first. Not built. |
| No reuse | Two thirds of such an app's requests [fail](../one-connection-per-request.md). |

**Test.** `ProbeTest.aBusyAppThatAcceptsInTimeGetsNoSecondRequestOnAConnection`.

**Cost.** A busy Node app that keeps up pays for a connection with each request, and gets four probes a second. One that lags queues for up to 2 s before reuse begins.
