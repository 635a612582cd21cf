# F78: an early answer to an upload was lost

**Found by** an independent test of HTTP.

**How it showed.** The answer was lost if it was a 200 with no length, or if the upload paused for 4 s.

**Cause.** Any error of the app's socket made a 2xx that ends by closing count as cut. And the edge's 30 s of discarding ended after any 2 s of silence.

**Fix.** Linux reports a reset as `EPIPE` only if the peer's FIN came first, so such a reply is whole. The edge waits its 30 s, or until the client closes, whatever the pauses.

**Test.** `UploadTest.soDoesASuccessWithNoLengthThatTheAppEndedBeforeTheReset` and `aClientThatReadsOnlyAfterASlowUploadGetsTheEarlyReply`. In the cases, 0 of 200 and 0 of 5 were lost.

**Cost.** A silent client keeps its connection for 30 s, not 2. A 2xx with no length, from an app that resets with no FIN, is still passed on as cut: its kernel may have dropped the end.
