# G475: a sender that read only the status lost its upload

**Found by** an independent test of clients. 0.6.0 has it too.

**How it showed.** An app answered 200 and then stored the body. Python sent all of it, read the status and closed. 16 of 150 bodies were cut short.

**Cause.** [G347](G347-acknowledged-upload-loses-its-body.md)'s fix kept back only the reply's end. The client's close then ended the exchange, and each hop closed with writes still queued.

**Fix.** A large upload that has ended, and has had a 2xx, is delivered at each hop whatever becomes of its exchange. A reply that is whole when it arrives also keeps its head back, so that its request counts until then. That alone would miss an app that writes its head first.

**Cost.** Such a connection keeps its place among the app's sockets for 5 to 10 s after delivery, or for as long as a reply may be silent if nothing is read. Its app sees the end of its input, but its writes fail that much later. A node that shuts down or is upgraded in place waits for them, within its drain's time limit. At first it waited only for its clients' connections.

**Test.** `UploadTest.soItDoesIfTheSenderLeavesOnHearingTheStatus`, `soItDoesIfTheSenderOfASpooledBodyLeaves` and `aDrainWaitsForThatBody`. The script is `sender-that-reads-only-the-status-loses-its-upload`.

The request also stopped counting when its sender left, which was [G552](G552-restart-cuts-an-acknowledged-upload.md).

## With no room

At first, such uploads shared a quarter of direct memory, and one that found it full was dropped. With 96 MiB of direct memory, 15 of 64 acknowledged bodies of 40 MB were cut. Now none of 64 is, in the same time.
The memory is needed because Netty reads all that the kernel holds once a peer closes, and a receive buffer grows to megabytes.

**Fix.** `UploadRoom`: an upload claims its receive buffer's size before its 2xx leaves, and the reply waits while there is no room. A granted claim is never refused more.
Instead the kernel is told to stop enlarging the buffer while room is short. A buffer that has not grown needs no claim, and an empty one is shrunk, so a sender that waits for the reply gets it.

**Rejected, by reading.** To claim the kernel's largest buffer, up to 32 MiB, would allow a box only a few streams that go both ways. To hold every such head until the body is delivered would hang an app that echoes. A disk can be full too.

**Cost.** While room is short, early 2xx replies wait and their uploads may be slower. One app may claim half of the room. The quarter can be exceeded by one step of each buffer's growth. 24 echoes of 40 MB took 3.9 s, against 3.6 s, on a busy machine.

**Test.** `UploadTest.thatBodyArrivesThoughOthersHaveTakenAllTheRoom`, which was expected to fail, `aStatusWaitsWhileThereIsNoRoomForWhatTheKernelHolds` and `butNotForASenderThatWaitsForIt`.
