# G522: a script that reads its app's output dies first

**Found by** an independent test of [G390's fix](G390-piped-app-loses-its-last-commit.md) (`reading-script-dies-before-its-app`).

**How it showed.** Under `while read l; do ...; done < <(node app)` or `node app >fifo & exec cat <fifo`, an app that logs as it saves lost 22 of 22 last commits.

**Cause.** A reader did not wait for a writer that is its descendant, since that one waits for its ancestors.

**Fix.** Such a reader waits if it has no handler. It has no signal to pass on, so its children count as its parent's. An init above it waits with it.

**Cost.** The script sees the end of its input before its signal, and runs on for up to 50 ms. An app that it starts again in that time gets no SIGTERM, and is killed after the timeout.

**A reader with a handler,** or beneath a parent whose handler signals it, cannot wait. It may be the app, as in `exec app < <(tail -f jobs)`. So its signal keeps its time, and the guard holds a copy of its end of the pipe until the run is gone.
Once no reader lives, the guard [keeps the pipe empty](G625-held-pipe-stalls-a-loud-app.md).

**Cost of that.** Lines written after the reader's exit are dropped. A writer that handles SIGTERM, and would exit only at a broken pipe, now takes the whole timeout.
The copy needs the right to trace the reader, which a box lacks if it is not root and Yama is set above 1, or a seccomp filter refuses `pidfd_getfd`. It then stops such an app as before. That and other pipes are [G627](G627-launcher-that-reads-its-app-dies-first.md).

**Test.** `TerminationTest.pipes`. Its line with `SAVE_SECONDS=10` and a FIFO was the expected failure.
