# F4: a stalled `--replace` undid a later move

**Found by.** An independent test of the catalog.

**How it showed.** The command took a hostname from blue for green and stalled. An edge finished the move, the operator moved the
name back, and the command took it from blue again.

**Cause.** Every round of an addition decided afresh.

**Fix.** One commit decides. After it the command only finishes moves, as any edge may. Before it, a hostname that has been given
out since the first read is a conflict. See [a command's targets](../command-targets.md).

**Test.** `InterruptedCommandsTest.aCommandThatStallsUndoesNothingThatFollowedItsRepeat`. With the `operator.hosts` package of
0.4.0 in place of today's, the simulator's `GrantsKept` reports this kind of fault in 27 of seeds 1 to 1,500, first at seed 115.

**Cost.** Of two moves of one hostname that race, one may get 409.
