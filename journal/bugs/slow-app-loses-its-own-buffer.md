# A slow app lost what it had buffered (narrowed; the rest is a limit)

**Found by** an independent test of uploads.

**How it showed.** Node apps stored 2.5 kB a second, of 200 kB that a visitor had sent before leaving. Two that wrote as they went, one for an upload and one for a WebSocket, each lost the last 67 kB. A silent WebSocket's app was put to sleep before it had finished.

**Cause.** Node had taken the rest out of its socket. [The box then stood in](../standing-in.md) for one drain timeout, whatever the app's pace.

**Fix.** That time begins once the app could have stored 128 KiB, at the pace at which it emptied its socket. An app that reads at once gets no more than before, so a stream learns as soon that its visitor has gone.

## The second fix: the safe side of the guess

A review showed that the proof below forces some bound, but not the ones that we had: none at all after a small body, and one drain timeout after a larger. Those were chosen for the stream, whose loss is some wasted work, against the upload, whose loss is data.

Now the box stands in until the reply ends, for as long as a client that had stayed would wait, which is an hour. The request counts all that time, so the app does not fall asleep, and a stop hangs up on it properly.
Only two facts end it sooner. One is an event stream in answer to a small body, which is how token streams and subscriptions are served. The other is over 1 MiB of reply since the body was read, which is a download and no report of progress.

| option | why not |
|---|---|
| A key that marks an app's streams | This release adds no keys, and a default must be safe. |
| No exception for event streams | A model's answer would be computed to its end for every visitor who left. |
| No bound on bytes | An endless download would burn a core for an hour, on any visitor's say. |

An independent test of this fix then found what it cost a server with few workers (`left-streams-take-all-workers`). Four visitors left four endless streams, and the app was dark until it was killed as hung.
So a third fact brings the old limits back: the app writes on while it has answered nobody else for 2 s. `DeliveryTest.soDoesAnyStreamWhileItsAppAnswersNobodyElse` shows it.

**Cost.** A slow stream that answers a POST with another type, such as `application/x-ndjson`, now learns that its visitor has gone after 1 MiB or an hour, and not at once. Its app stays awake meanwhile, and a drain waits its timeout for it.

Two tests stated the old guess, and were changed with it. `UploadTest`'s stream now says that it is an event stream, and `DeliveryTest`'s reader ends its reply.

## The third fix: no exception for event streams

An event stream is also the usual way to report an upload's progress, and its type says nothing of the body. That exception only saved work, and the two other facts already bound the work. So it is gone.

**Cost.** An event stream that answers a POST runs on after its visitor has left, until it ends, has written 1 MiB, keeps another visitor waiting or has lasted an hour. A model's answer is computed to its end.
A stream that answers a GET learns at once, as before. `UploadTest`'s stream now writes over 1 MiB.

## What has no fix

A body that fits in the app's buffers shows no pace. Take two apps that read it at once, answer 200, and write a dot each second. Their sender leaves.

| the app | it needs |
|---|---|
| Stores the body from its buffer, ends its reply at time T, and drops the rest if its connection ends first | No hang-up and no stop before T |
| Streams until its connection ends | A hang-up, or each visitor who leaves costs it a stream for good, and no deploy or drain ends |

Until T they send the same bytes at the same times, and T can be any time. So a box that ever hangs up on the second hangs up on one of the first.
To withhold the 200 until the reply ends would make the loss unconfirmed, but then the second app's visitor would never get a byte. With no box between them, the first app is hung up on at once.

So some bound on time and on bytes is needed. So is the early end for an app that answers nobody else: without it, a few visitors who leave take all its workers, and it is killed as hung, which drops the buffer too.

**Detection.** The box cannot tell which it had, so `apps show` names every version that it hung up on before the reply's end.

**Tests.** In `DeliveryTest`, `oneWhoseBufferTookAllAtOnceIsKeptAwakeAndConnected`, `anAppThatWasSlowToReadHasAsLongAgainForItsOwnBuffer` and `aDownloadLearnsThatItsVisitorHasGoneAndItsOwnerIsTold`.
`evenIfItKeepsAnotherVisitorWaiting` is expected to fail.
