# After an upgrade, `apps logs` lost a box's lines once it was idle

**Found by** `LogsIT`, and then by an [independent test](../testing-output-and-usage.md).

**How it showed.** A box was upgraded in place, and later its last run ended: it crashed, failed its deploy, slept or was drained. All of the box's kept lines went, that run's last words too.
A new reader got nothing, and no gap.

**Cause.** The lines are in the guard's memory, and an inherited guard gives way to a new one as soon as it has no run.

**Fix.** The agent reads the old guard's lines as any reader does, which a guard of 0.7.0 understands (`OutputCopy`). It waits for each run's last words, and gives the lines to the new guard before any other order. They keep their positions, so a follower sees no gap.

**Rejected.** To copy first, and replace the guard only if it is still idle then. A restart of a box's only app would no longer renew its guard.

**Cost.** The next start waits for the copy, once for each upgrade. By the guard's rate for readers that is 20 ms for each 64 KiB, so about 5 s if the guard is full. It is cut off at 10 s.

**Tests.** `LogsIT.theLinesOfAnIdleBoxOutlastItsUpgrade`, and `OutputLinkTest`. `LogsIT`'s second test no longer keeps a neighbour running.
