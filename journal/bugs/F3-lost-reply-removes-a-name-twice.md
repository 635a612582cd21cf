# F3: after a lost reply, a removal ran again

**Found by.** An independent test of the catalog.

**How it showed.** `hosts remove` landed and lost its reply. Forty changes later the name went to a new customer, and the command
removed it again.

**Cause.** The head names its last 32 writes. A write that was not among them was taken for lost, and the edit ran again on the
newest rows.

**Fix.** A write that may have landed and is older than those 32 fails the command as unknown. An edit that does run again takes
only what it first read. The roster had the same fault: a stalled `drain` undid a later `undrain`, and a stalled `cluster set`
brought an old value back. Those now replay the roster's steps since their first read, and do not write a change that has held at
any of them. See [a command's targets](../command-targets.md).

**A second way in.** That fix trusted a refusal if only one copy had been sent. An independent test of the core then showed that a balancer may send a put twice. So any write that is 32 versions behind
is unknown. To keep a writer that was merely slow from meeting that, one that has taken over half a second reads the head again before it writes. `UnknownOutcomeTest` shows both.

**Tried and weighed.** Keeping more writes in the head only moves the fault. Looking for the command's own write in the roster
would miss the case where it never landed and a repeat did.

**Test.** `InterruptedCommandsTest.aCommandThatStallsUndoesNothingThatFollowedItsRepeat`. With the `operator.hosts` package of
0.4.0 in place of today's, the simulator's `GrantsKept` reports this kind of fault in 8 of seeds 1 to 1,500, first at seed 182.

**Cost.** A command that stalls behind 32 other changes, or for longer than the roster keeps its steps (25 s at least), exits 1
and asks its operator to look.

**Without the fix,** as an independent review ran it. In `UnknownOutcomeTest`, the repeated write is taken for a loss; and with no second read of the head, the slow writer is told that its outcome is unknown.
