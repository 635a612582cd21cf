# F117: `System.exit` in a handler darkens that app for 155 s

**Found by** an independent test of the library. **Open.**

**Cause.** With the example's shutdown hook, `close()` waits for the handler, which waits in `exit` for the hook, and ignores interrupts. The box beats on and keeps the closed slot until the drain gives up.

**The fix left to try** is for a box whose app does not stop to cease beating, so that its lease hands the app on. Calling the app stopped would let its threads run beside the next owner.

**Test.** `open-bugs/F117-library-exit-from-a-handler-darkens-its-app.cjs`, expected to fail.
