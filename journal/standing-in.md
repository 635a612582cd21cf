# Standing in for a client that has left

**Problem.** An independent check of clients' records found three ways in which an acknowledged upload lost its end. Each needed a sender that leaves on reading the 2xx.

| how | lost | cause |
|---|---|---|
| A Node app sends its head, and then stores the body | 3 to 56 kB of 40 uploads of 40 | The box half-closed behind the body. Node takes that for an abort, and drops its buffer. |
| The lease lapses for over 20 s | 1 to 2.5 MB of 8 | Dropping the held reply closed the connection, while the edge still had part of the body. |
| The app reads slowly | 58 kB of 100 | Reading was judged by TCP's traffic, which ends once the body is in the app's socket. The app was put to sleep. |

None happened if the sender stayed. That gave the rule: **the relay stands in for the sender until the app is done.** It sends no end of input before the reply's end, asks the kernel what the app
has yet to read, and lets no lapse end an upload. `Delivery` has it, in place of three loops in `Outbound` and one in `AdmittedRequest`. A WebSocket's last messages ([G588](bugs/G588-websocket-loses-its-last-messages.md)) go the same way.

| option, not built | why not |
|---|---|
| Stand in until the reply ends, whatever the app does | A stream that answers a POST would never learn that its visitor has gone. |
| Let an upload outlive every cut | An endless one would feed an app whose hostname has moved. So only a lapse spares it. |
| Evict unread uploads from the pool too | That loses acknowledged data. They keep their place among the app's sockets, and only what has been read joins the pool. |

**A fourth way** showed once the Node app also wrote a dot for each piece that it stored: 2 uploads of 6 lost over 200 kB of 300. The sender had closed with most of its body in its own kernel, which answered the first dot with a reset.
So an edge now holds a 2xx's body, up to 256 KiB, while its client is still sending. With that, 40 of 40 were whole. A client that waits for the reply before it sends more gets it half a second later, unless it sends chunks.

**What no kernel shows** is an app's own buffer. So an app that has emptied its socket gets six drain timeouts while it is silent, and one while it writes. Node can hold 128 KiB, so [a slow reader gets more](bugs/slow-app-loses-its-own-buffer.md).

**Costs.** A silent app learns up to a minute later that the sender of a POST has gone, and stays awake for that long. The box asks the kernel up to four times a second for each unread upload, and once as a WebSocket closes; not measured.

**Left as it was.** A request that a retired agent still carries after an upgrade in place is cut by a lapse of 20 s, with any of its body that the edge still has.

**Tests.** `DeliveryTest`, `LastMessagesTest` and `UploadTest`.
