# F117: `System.exit` in a handler darkened that app for 155 s

**Found by** an independent test of the library.

**Cause.** With the example's shutdown hook, `close()` waited for the handler, which waits in `exit` for the hook, and ignores interrupts. The box beat on and kept the closed slot until the drain gave up.

**Fix.** `close()` looks once a second whether a thread of a run is inside `Runtime.exit`, from which none returns. It then gives the other apps 15 s to move, and returns. The JVM ends, and the lease hands the app on.

An independent test of that fix had a job of the app's call `exit`, and the app's `close()` wait for the job. So a run that has not stopped after 3 s counts too, if any platform thread is inside `exit`.

**Options.** Calling the app stopped would let its other threads run beside the next owner. Giving up on every handler that ignores an interrupt would cost a slow one's app its `close()` at an ordinary SIGTERM.

**Test.** `LibraryIT.anAppThatCallsExitIsServedElsewhereWithinAMinute`. The script that showed it was served again after 22 s.

**Cost.** An app whose box is still waiting for its turn to drain after those 15 s is not closed in order. Nor is one whose `close()` takes over 18 s while the program ends by `System.exit`.

**Without the fix,** as an independent review ran it. With the rule for a job undone, the test's second row is not served within its minute, and the first passes.
