# After an upgrade, `apps logs` loses a box's lines once it is idle (open)

**Found by** `LogsIT`, and then by an [independent test](../testing-output-and-usage.md).

**How it shows.** A box is upgraded in place, and later its last run ends: it crashes, fails its deploy, sleeps or is drained. All of the box's kept lines go, that run's last words too.
A reader with a cursor on that box is told of the gap before the next line. A new reader gets nothing, and no gap. The box's log still has the lines. It happens once for each upgrade.

**Cause.** The lines are in the guard's memory, and an inherited guard gives way to a new one as soon as it has no run.

**Why it is open.** A guard of 0.6.1 keeps no lines, so the upgrade to 0.7.0 loses none. A later agent can fetch them from a guard of 0.7.0 with `ReadOutput` before it dismisses it, so the next release can mend this alone, and should.

**Test.** `LogsIT.theLinesOfAnIdleBoxOutlastItsUpgrade`, which is expected to fail.
