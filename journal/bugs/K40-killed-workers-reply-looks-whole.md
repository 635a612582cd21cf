# K40: a killed worker's reply of no length can look whole

**Narrowed.** A cut is sure to show only in a reply that has a length or chunks.

**Found by.** Reading the code, while [mending the same fault for a server](../containers.md#a-killed-containers-half-reply-ended-cleanly). `open-bugs/K40-killed-workers-reply-looks-whole.py` shows what is left, and is expected to fail.

**Cause.** Such a reply ends with its connection. The guard knows of the death of the run's first process and of its server, and of a container's kills for memory.
Only a worker's parent learns how that worker ended. And when a container's first process exits with status 0, the kernel kills the rest before the guard can see that any were left.

**Fix, for a worker that is killed in mid-reply.** Once such a reply is 20 ms old, the box looks for the process that holds its socket, and keeps a pidfd of it (`ReplyWriter`). If a signal has ended that
process when the connection closes, the reply is cut. That mends both faults of the first attempt below: a pidfd keeps the status of a worker that is reaped at once, and a helper is not the holder.
Tests: `ReplyEndingsIT.soItIsIfOnlyTheWorkerThatWritesItIsKilledOrExits`, and `FollowedProcessTest`.

**Cost.** For each such reply, one descriptor, and a search of the run's descriptors on another thread; not measured. A whole reply is cut if its worker is killed as it closes.

**Still unseen:** an app that closes after an error, as the script's does; a worker that dies before it is found; a socket that two processes hold; and, before Linux 6.15, a worker that is reaped before the box has read the close.
Seeing every holder would take a tracer in the kernel. `ReplyEndingsIT.andIfTheWorkerIsKilledJustAsItsReplyBegins` shows the early death, and is expected to fail.

**Why no rule mends it all.** Take two workers that write the same bytes, and are then killed by their parent: one because it has said that it is done, and one because it took too long.
The socket shows the same bytes and the same close, and the kernel the same death. Only the app knows that one reply is whole. [F45](F45-killed-apps-reply-looks-whole.md) has such a pair in which no process ends at all.

| option | why not |
|---|---|
| Cut the reply if any process of the run was killed | Built for F45. It cut 1 of 100 replies whose worker was reaped at once, and 98 of 100 whole ones of an app that kills a helper. |
| Learn of each death from the kernel's process connector | Not built. Both workers of the pair above give the same event, so it cuts both replies or neither. The event does not say who held the socket, so it would also cut those of an app that kills a helper. |
| Hold a small reply until it ends, and answer 502 if it was cut | Not built. That changes how a known cut is told, and this one is not known. |
| Never take a container's exit for a clean end | Not built. It would cut the last whole reply of every app that exits when it has answered. |
| Refuse or reset every reply of no length | Not built. That is what Python's own server sends. |

**Detection.** `apps show` names a version that has sent such a reply (`SymptomsIT`).

**What holds regardless.** Neither box nor edge vouches for such a reply. They add no length and no last chunk, so the visitor gets the bytes and the close that it would get from the app itself
(`RelayTest.aReplyWithNoFramingIsGivenNoneAndCostsTheBoxNoConnection`). A cut that the box does know of shows as a reset.
