# F12: one app's 205 hung other apps' requests

**Found by** an independent test of HTTP.

**How it showed.** After a 205 with no length, requests for other apps on that box hung for 60 s.

**Cause.** Netty's decoder waits for such a reply's body, and its encoder says `Content-Length: 0`. So the edge reused a connection on which the box was still waiting.

**Fix.** `ReplyDecoder.mayHaveBody` is the one rule for reading, framing and writing. The same gap opened when a lapse held a reply between a head that needs no body and its end, so those two travel as one piece.

**Test.** `FramingTest.a205EndsWithItsHeadOnEveryHop` and `aReplyWithNoBodyIsNotHeldBetweenItsHeadAndItsEnd`.

**Cost.** A 205's body, which HTTP forbids, is dropped. A box of 0.4.0 keeps the bug behind a new edge.
