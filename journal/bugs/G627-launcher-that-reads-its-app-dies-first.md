# G627: a launcher that reads its app's output dies first (open)

**Found by** an independent test of [G522's fix](G522-reading-script-dies-before-its-app.md) (`parent-that-reads-its-app-dies-first`). 0.6.0 has it too.

**How it showed.** A launcher with `Popen(stdout=PIPE)` or Node's `spawn()` exited at SIGTERM. Its app logged as it saved, and died of the broken pipe before its commit.
So did the app in `app | tee >fifo & exec reader <fifo`. Each lost 9 stops of 9, and `app >fifo & exec cat fifo` lost 3 of 3.

**Cause.** The guard holds a pipe only if it is the standard input of an ancestor, and its writer handles SIGTERM. A launcher reads at another descriptor, and `tee` has no handler.
Nothing is held on a box where `pidfd_getfd` is refused.

**Why it is open.** No fix was built. The guard would have to search every ancestor's descriptors, and Node's pipes are socket pairs, whose two ends have different names.
To hold a pipe for a writer with no handler would keep alive one that exits only at a broken pipe.

**Test.** `TerminationTest.anAppSavesThoughTheLauncherThatReadsItExitsAtOnce` is expected to fail.
