# G588: a WebSocket lost its client's last messages

**Found by** an independent test of clients. 0.6.0 has it too.

**How it showed.** A client sent 150 messages and a close frame, and ended its side. The app read ten a second and pinged. It got 70, and then a reset.

**Cause.** Each hop closed a tunnel 5 s after its client had left, however far behind the app was. The app's next write drew a reset.

**Fix.** `Outbound.closeTunnel` waits while bytes are unsent or, as the kernel says, messages are unread by the app. The connection keeps its place among the app's sockets, and claims `UploadRoom` for what is queued.

**Cost.** One more question to the kernel when a client leaves. An app that writes, but never reads its messages or the end of its input, gets its reset after a minute and not 5 s.

**Bounds.** Nothing has confirmed these messages to their sender. They are given up after a minute with no progress seen, or after 5 s if there is no room, and a stop does not wait for them. An edge sees no progress in what its own kernel holds.

**Test.** `ChangesInPlaceTest.anAppThatIsBehindGetsAWebSocketsLastMessage`. The script is `websocket-loses-its-last-messages`.
