# F2: a stalled deletion wiped the next customer

**Found by.** An independent test of the catalog.

**How it showed.** An edge lost the bucket for 5 s in the middle of `DELETE /v1/apps/NAME`. The call was repeated on another edge,
and a new customer took the name and saved state. The first edge then removed that hostname and purged that state.

**Cause.** Each round of a deletion started again from whatever rows the app's name had.

**Fix.** A deletion acts only on the grants of its first read. When it finds a later one, it succeeds if the slot shows that a
rival has purged the app, and otherwise fails with the state intact. An edge drops a change whose client has gone before its first
read, since that read could already show the next customer. An app without a hostname gets one only after a fence, so a purge
lands either before it is served or never. See [a command's targets](../command-targets.md).

**Tried and weighed.** Fencing for deleted apps too would cover one more case: two stalled deletions of one app, with 32 other
purges in its slot between them. It kept a sleeping owner from being reached at all, which a scripted incident relies on, and was
taken out again. That case is open, by reading only.

**Test.** `InterruptedCommandsTest.aCommandThatStallsUndoesNothingThatFollowedItsRepeat`, and
`aDeletionAndANewHostnameHappenOneAfterTheOther` and `aChangeThatItsSenderGaveUpBeforeItsFirstReadIsDropped` in
`OverlappingChangesTest`. With the `operator.hosts` package of 0.4.0 in place of today's, the simulator's `GrantsKept` reports
this kind of fault in 14 of seeds 1 to 1,500, first at seed 310.

**Cost.** Giving a hostname to an app that has none hands its slot over. A client that sends a change and hangs up at once may
find it dropped.
