# F37: a refused `cluster set` raises `slots` for good

**Found by** an independent test of recovery.

**How it showed.** `cluster set slots=65536 budget=6000 ride-out=on` exited 1, and left 65,536 slots under the old budget.

**Cause.** The slots were written first, in the belief that nothing else could still be refused. Two later rules could.

**Fix.** The slots are checked first and written last. An interruption then leaves a higher budget with the old slots, which is harmless. In the same command,
`ride-out=on witness=off` said "Set", because the second key silently undid the first; it is refused in either order.

**Test.** `CommandsIT.aRefusedSettingLeavesTheSlotsAlone`. The fix costs nothing.
