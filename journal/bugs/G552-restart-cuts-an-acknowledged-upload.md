# G552: a restart cut an acknowledged upload whose sender had left

**Found by** an independent test of the fix of [G475](G475-sender-leaves-on-the-status.md). Before that fix the body was lost with no restart.

**How it showed.** An app wrote the head of its 200 first, and read 40 MB in 7 s. The sender left on the status. `apps restart` did not wait, and the app got 23.8 MB.

**Cause.** The body was delivered after its exchange had ended, and the request ended with its exchange. A restart, a deploy, a move and an idle sleep all go by the open requests.

**Fix.** `AdmittedRequest` stays open until the delivery's connection closes, the box cuts the request, or the app has taken none of the body for the drain timeout.
A cut ends only the counting. To close the connection too would lose a body that an app can still read after a long lapse.

**Tried.** The first version had no bound on a stalled delivery. By reading, an app that neither reads nor closes would then have stayed awake for as long as a reply may be silent.

**Cost.** A stop waits for such a body as for any open request, within the drain timeout. If the app keeps its connection open after the end of its input, the request counts for up to the drain timeout after delivery.

**Test.** `ChunkedUploadTest.andForOneThatWasAcknowledgedThoughItsSenderHasLeft` fails without the fix, and replaces the script in `testing/open-bugs`. `butNoLongerThanTheDrainTimeout` and `oneThatTheAppNeverReadsStopsCounting` hold the bounds.
The script is `restart-cuts-an-acknowledged-upload`.

## Small bodies

An independent test found that a restart still cut such an upload of up to 32 KiB. On real processes, bodies of 1,000 and 30,000 bytes that were read in 7 s were lost.
`Attempt` left small bodies out. Also, any delivery ended 5 to 10 s after the app's socket had the body, whether or not the app had read it.

**Fix.** A small body is delivered too, if its reply had not ended. A silent app keeps the connection for as long as its request counts. It sees the end of its input at once.
If it goes on writing after a small upload, it gets a reset, since that is how a stream learns that its visitor has gone.

**Cost.** Such a stream's writes failed after 0.52 s, against 0.04 s. An app that neither writes nor closes counts as busy for one drain timeout more. A request whose reply ends costs nothing more.
So nothing waits for an app that ends its reply, or goes on with it, and reads a small body later. The box cannot tell that from any other work after a reply.

**Test.** `UploadIT.aRestartAMoveAndADeployWaitForASmallAcknowledgedUploadWhoseSenderHasLeft`, whose restart fails without the fix.
`UploadTest.aSilentAppKeepsItsConnectionForAsLongAsItIsAwaited` and `anAppThatStreamsItsReplyToASmallUploadLearnsThatTheVisitorHasLeft` hold the two sides.

## A hostname's removal

On real processes, a removal waited for a body that was read in 7 s. With one that took longer than the drain timeout, it was confirmed after 12 s, while the app was still reading.
That request had reached the app, and had been answered, before the removal began, and it gets the drain timeout like any other. This was left as it is: to cut the rest would lose acknowledged data.
