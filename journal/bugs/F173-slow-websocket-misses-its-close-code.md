# F173: a WebSocket whose client is behind gets 1006 in a planned move

**Found by** an independent test of WebSockets through moves. It is F81's twin, on the box.

**How it shows.** Ten clients read at 1 MB/s from an app that sends up to 4. In `apps move`, 6 to 10 of them got 1006 for 1012, and so did the app. No frame was out of order.

**Cause.** Under back-pressure the box has stopped reading in mid-frame. `Reply.goAway` waits for the frame's end without reading on to it, and the connection is cut after 300 ms.

**Fix.** The rest of that frame is read however far behind the client is, if it is 1 MiB or less. A larger one must pass by itself. All ten clients got 1012, and the app 1001.

**Test.** `GoingAwayTest.theAppGetsItsCloseFrameThoughTheClientIsFarBehind`.

**Cost.** Up to 1 MiB more is held for each such client.
