# G588: a WebSocket loses its client's last messages

**Found by** an independent test of clients. 0.6.0 has it too.

**How it showed.** A client sent 150 messages and a close frame, and ended its side. The app read ten a second and pinged. It got 70, and then a reset.

**Cause.** Each hop closed a tunnel 5 s after its client had left, however far behind the app was. The app's next write drew a reset.

**Tried, and undone.** In dd562820 a tunnel stayed open for up to a minute while messages were unread, and the app got all 150. But it kept its place among the app's sockets.
An independent test had 150 visitors a second each send a message to a feed that never reads, and leave. 3,482 of 7,498 WebSockets and 46 of 99 pages then got 503 or waited, which is worse.
An upgrade in place still lost the messages, and so did a long backlog in the edge's kernel.

**Fix.** Such a tunnel is a [delivery](../standing-in.md). It gives up its place at once, and joins a small pool in which the app with the most loses its oldest. A drain and an upgrade in place wait for it.

**Test.** `ChangesInPlaceTest.anAppThatIsBehindGetsAWebSocketsLastMessage` and `LastMessagesTest`. The script is `websocket-loses-its-last-messages`.
