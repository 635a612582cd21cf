# F110: an outage of reads ended every box whose lease had lapsed

**Found by.** An independent test of the core.

**How it showed.** Reads failed for all, and writes landed. A riding box paused for 4 s, resumed on its witnesses, and ended itself 21 s later.
In the simulator every box did the same, without witnesses, when writes returned long before reads.

**Cause.** A lapsed lease needs a read of the roster. A box whose beats land and whose reads do not would hold its slots for ever, so it gave up.
It took the fault for its own, with no way to know.

**Fix.** It stops beating instead, and starts again at its next read. If others can read, a warden seals it as any silent box. If nobody can, nobody does.

**Test.** `writesThatReturnLongBeforeReadsEndNoBox`, `aBoxThatStallsRidesOnAfterwards` and, for the box that is alone in its trouble,
`aBoxThatAloneCannotReadAfterALapseLosesItsSlotsInTime`, in `OneSidedOutageTest`.

**Cost.** None expected for a box that alone cannot read: it could not read its beat to seal it, so its heirs waited out the lease before as well. Not measured.
