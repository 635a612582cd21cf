# A slow app lost what it had buffered (narrowed; the rest is a limit)

**Found by** an independent test of uploads.

**How it showed.** Node apps stored 2.5 kB a second, of 200 kB that a visitor had sent before leaving. Two that wrote as they went, one for an upload and one for a WebSocket, each lost the last 67 kB. A silent WebSocket's app was put to sleep before it had finished.

**Cause.** Node had taken the rest out of its socket. [The box then stood in](../standing-in.md) for one drain timeout, whatever the app's pace.

**Fix.** That time begins once the app could have stored 128 KiB, at the pace at which it emptied its socket. An app that reads at once gets no more than before, so a stream learns as soon that its visitor has gone.

## What has no fix

A body that fits in the app's buffers shows no pace. Take two apps that read it at once, answer 200, and write a dot each second. Their sender leaves.

| the app | it needs |
|---|---|
| Stores the body from its buffer, ends its reply at time T, and drops the rest if its connection ends first | No hang-up and no stop before T |
| Streams until its connection ends | A hang-up, or each visitor who leaves costs it a stream for good, and no deploy or drain ends |

Until T they send the same bytes at the same times, and T can be any time. So a box that ever hangs up on the second hangs up on one of the first.
To withhold the 200 until the reply ends would make the loss unconfirmed, but then the second app's visitor would never get a byte. With no box between them, the first app is hung up on at once.

**Detection.** The box cannot tell which it had, so `apps show` names every version that it hung up on before the reply's end.

**Tests.** In `DeliveryTest`, `anAppThatWasSlowToReadHasAsLongAgainForItsOwnBuffer` and `itsOwnerIsToldOfTheHangUp`. `soHasOneWhoseBufferTookAllAtOnce` is expected to fail.
