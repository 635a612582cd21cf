# G625: a held pipe stalled an app that logs much as it saves

**Found by** an independent test of [G522's fix](G522-reading-script-dies-before-its-app.md) (`held-pipe-stalls-a-loud-app`). That fix caused it, so no release has it.

**How it showed.** An app that ignores failed writes logged 5 MB to its dead parent's FIFO as it saved. It was killed before its commit in 12 stops of 12. With a broken pipe it had lost none of 6.

**Cause.** The guard emptied the pipe once at each look, which is 64 KiB in 50 ms.

**Fix.** Once the readers have exited, a thread waits on the pipe and drops what comes. A loop at each look would let a writer keep the guard's own thread busy. If no thread can be made, the pipe is closed.

**Cost.** A thread for each such pipe, at most 16 for a run, until the run is gone. An app that floods the pipe uses the guard's CPU for that long.

**Not tried.** By reading, a reader that closes its input at SIGTERM and lives on still counts as a reader, so its writer blocks once the pipe is full.
A fresh look at descriptor 0 would take lines from a shell that has only redirected it for one command.

**Test.** `TerminationTest.aLoudAppIsNotSlowedOnceItsReaderHasGone`.
