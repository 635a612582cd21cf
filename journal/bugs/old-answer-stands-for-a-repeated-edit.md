# An owner's old answer stands for an edit that is ordered again (fixed)

**Found by** a campaign of the simulator, as `EditsHold`, in seed 720005 of size `files`.

**How it showed.** An heir answered a snapshot's order before it had the volume open, and heard of that write only 6 s later. Meanwhile its app opened the volume, so the command saw a changed head and gave the same order again.
The heir answered that at once. The command took the snapshot itself, and so shut out an app that was running.

**Cause.** The two orders were equal. The owner never saw the binding between them, so it still remembered the order as done.

**Fix.** In format 5 each order for an edit is unique (`Order.EditVolume.ask`). That also covers a repeated command which finds its first call's order still waiting.
In any format, an owner that finds its write followed by others forgets the edits that the write answered (`OrderRunner.wasFollowed`).

**Cost.** A few bytes in the order.

**Tests.** `RepeatedEditTest`. The owner's part was checked alone by replaying the seed, and has no test of its own.
