# F118: a stalled standard error got a library's box declared dead

**Found by** reading, and shown by an independent test of the library.

**Cause.** The command puts a queue in front of standard error. The library must not replace its host's, so it wrote directly, from the protocol and traffic threads.

**Fix.** Its own lines take the same queue, and the host's standard error is left alone. `close()` gives the queue a moment; a shutdown hook of ours would race with the host's.

**Test.** `LibraryIT.aLogThatNobodyReadsHoldsUpNoOtherApp` fails on 0.4.0. The first case and its control pass.

**Cost.** The box's warnings no longer pass through the host's `java.util.logging` handlers.
