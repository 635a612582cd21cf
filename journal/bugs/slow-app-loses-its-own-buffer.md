# A slow app lost what it had buffered (partly open)

**Found by** an independent test of uploads.

**How it showed.** Node apps stored 2.5 kB a second, of 200 kB that a visitor had sent before leaving. Two that wrote as they went, one for an upload and one for a WebSocket, each lost the last 67 kB. A silent WebSocket's app was put to sleep before it had finished.

**Cause.** Node had taken the rest out of its socket. [The box then stood in](../standing-in.md) for one drain timeout, whatever the app's pace.

**Fix.** That time begins once the app could have stored 128 KiB, at the pace at which it emptied its socket. An app that reads at once gets no more than before, so a stream learns as soon that its visitor has gone.

**Left.** A body that fits in the app's buffers shows no pace. From outside, an app that stores it slowly and reports its progress is the same as a stream that nobody wants. Any limit cuts some of the first kind, and none would keep the second running for ever.

**Tests.** `DeliveryTest.anAppThatWasSlowToReadHasAsLongAgainForItsOwnBuffer`, and `soHasOneWhoseBufferTookAllAtOnce`, which is expected to fail.
