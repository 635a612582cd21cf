# One app's one-byte chunks held its neighbours' requests

**Found by** an independent test of a greedy customer (`tiny-chunks-starve-the-neighbours`, and `probe-greedy3` for interim replies).

**How it showed.** An app streamed chunks of one byte to 480 visitors, and a neighbour's request took up to 36 s. Endless `100` or `103` heads did the same.

**Cause.** An app's turn on an event loop was counted in bytes of body. One read of 32 KiB holds over 5,000 such chunks, each of which was decoded, checked and written by itself, and together they counted as 5 KB. Heads did not count at all, and neither did what was read after the visitor had left.

**Fix.**

- Small chunks that come in one read are joined, in replies and uploads. None waits for a later one.
- A turn counts work: 256 bytes and its framing for each joined chunk, and 2 KiB and its headers for an interim reply. A chunk that comes alone counts as before, so a broadcast to many event streams pauses no more often.
- Only eight interim replies of one read are passed on.
- What is discarded after a visitor has left takes turns too.
- When an app closes, Netty reads all that the kernel holds, paused or not. For a connection that has been paused for tiny pieces, those bytes now await their turn, and the close follows them.

This is the neighbour's slowest request, in seconds, with 300 visitors of the greedy app (480 in the first row). Each is one run on three cores of a busy machine, so only the large differences mean anything.

| the greedy app's traffic | before | with the first four | with all |
|---|---|---|---|
| Endless chunks of one byte | 26.9 | 0.6 | |
| Endless `103` | 12.6 | 2.6 | 0.6 |
| Endless `100` | 13.1 | 2.6 | 0.6 |
| The same, after the visitors have left | 15.6 | 0.1 | 0.2 |
| Replies of 20,000 chunks, each with a close | 10.8 | 7.0 | 0.2 to 1.3 |
| Uploads in chunks of one byte | 5.9 | 1.3 | 0.4 |
| Empty WebSocket frames from the app | 1.1 | 0.9 | 0.9 to 1.6 |
| The same from its visitors | 1.3 | 1.1 | 2.6 to 2.7 |

WebSocket frames are skipped over and never decoded one by one, so their path was left as it was.

**Wrong turns.** The first way to hold a close back cut every such reply short, which its test showed at once. Netty takes a half-closed socket out of epoll, and then fails to put it back, so no read may be asked for after that.
The 2.6 s for heads came when the visitors left together, since each transfer then began with a fresh turn. It now keeps waiting.

**What stays.** A visitor's own close still has the edge decode what its kernel holds of that upload at once.

**Cost.** Joined chunks are copied once. A visitor may see fewer chunks than the app wrote, as behind any proxy. The path of an ordinary request was not timed again.

**Tests.** `TinyPiecesTest`, `SmallChunksTest` and `LastBytesTest`.
