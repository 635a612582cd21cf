# G627: a launcher that reads its app's output dies first (fixed, if the box may trace its apps)

**Found by** an independent test of [G522's fix](G522-reading-script-dies-before-its-app.md) (`parent-that-reads-its-app-dies-first`). 0.6.0 has it too.

**How it showed.** A launcher with `Popen(stdout=PIPE)` or Node's `spawn()` exited at SIGTERM. Its app logged as it saved, and died of the broken pipe before its commit.
So did the app in `app | tee >fifo & exec reader <fifo`. Each lost 9 stops of 9, and `app >fifo & exec cat fifo` lost 3 of 3.

**Cause.** The guard holds a pipe only if it is the standard input of an ancestor, and its writer handles SIGTERM. A launcher reads at another descriptor, and `tee` has no handler.
Nothing is held on a box where `pidfd_getfd` is refused.

**Fix.** The guard looks at each parent's first 1,024 descriptors. A parent that reads a descendant and has no handler is signalled only after that descendant has exited. One with a handler must get its signal at once, so its pipe is held.

Three cases took more:

| case | fix |
|---|---|
| Node's pipes are socket pairs, whose two ends have different names. | The kernel names the other end (`SocketPairs`). To hold all of a parent's sockets would hide the end of its app's input. |
| `tee` has no handler, and such a writer may exit only at a broken pipe. | Its pipe is held if it reads a process that heeds the signal. |
| `pidfd_getfd` is refused. | An unnamed pipe is opened through `/proc`. A FIFO is not, since its disk could hang. |

## What has no fix

A socket cannot be opened by name, so a box that is refused `pidfd_getfd` cannot keep it open past its reader's exit. It could only signal the app before the parent.
But a parent that passes its signal on looks the same until it has had one, and may have to act before its app stops, as it can under Docker. So the parent must be first.
The port does not help, since it names the app, and says nothing of what its parent will do. Docker kills this app when its parent exits.
The same holds beyond 64 held streams in one run. The app's error shows in the box's log, if its standard error goes there.

**Tests.** The table `LAUNCHERS_THAT_READ_THEIR_APP` of `TerminationTest`, and `HeldPipeTest`, whose `soIsASocket` is expected to fail.
