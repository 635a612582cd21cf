# G627: a launcher that reads its app's output dies first (narrowed)

**Found by** an independent test of [G522's fix](G522-reading-script-dies-before-its-app.md) (`parent-that-reads-its-app-dies-first`). 0.6.0 has it too.

**How it showed.** A launcher with `Popen(stdout=PIPE)` or Node's `spawn()` exited at SIGTERM. Its app logged as it saved, and died of the broken pipe before its commit.
So did the app in `app | tee >fifo & exec reader <fifo`. Each lost 9 stops of 9, and `app >fifo & exec cat fifo` lost 3 of 3.

**Cause.** The guard holds a pipe only if it is the standard input of an ancestor, and its writer handles SIGTERM. A launcher reads at another descriptor, and `tee` has no handler.
Nothing is held on a box where `pidfd_getfd` is refused.

**Fix.** The guard looks at each parent's first 32 descriptors. A parent that reads a descendant and has no handler is signalled only after that descendant has exited. One with a handler must get its signal at once, so its pipe is held.

**Still open,** as under Docker, for a parent with a handler that exits: Node's pipes are socket pairs, whose two ends have different names. To hold a pipe for a writer with no handler would keep alive one that exits only at a broken pipe.

**Test.** The table `LAUNCHERS_THAT_READ_THEIR_APP` of `TerminationTest`. `anAppSavesThoughTheLauncherThatReadsItFromASocketExitsAtOnce` is expected to fail.
