# The SQLite example's prepare step held up a drain

**Found by** the outside case `growth/u3-next-app-gets-outside-storage`, which passes on 0.6.1.

**How it showed.** `drain` waited for its whole 300 s, and exited 1. The app served on.

**Cause.** A move now waits until `--app-prepare` has exited 0. The example's step exited 1 for an app that had saved nothing, since there was no list of chunks to read. Until 0.7.0 that failure was ignored.

**Fix.** A missing list is an empty one. The changelog tells those who copied the example to take it again.

**Test.** `SqliteExampleIT.anAppThatHasSavedNothingLetsItsBoxDrain`.
