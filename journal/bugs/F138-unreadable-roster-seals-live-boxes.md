# F138: while nobody could read the roster, one warden sealed every other box

**Found by** an independent test of the core. After an outage of 10 s, gets of `roster` failed for all nodes for 50 s more, while listings worked.

**How it showed.** Four of five live boxes were sealed. With no outage first, 42 of 60 hostnames moved as unwell.

**Cause.** A lapsed box that cannot read the roster stops beating, on the ground that [only a warden that can read will seal it](F110-read-outage-ends-a-lapsed-box.md). But a warden took its listings for reads.

**Fix.** A read of the roster that has hung for 10 s is an outage of reads, whatever else is answered (`ReadQueue`). Boxes act only after 20 s, so the warden knows first. At the usual 2 s, a brown-out would keep restarting the grace.

**Test.** `aRosterThatNobodyCanReadEndsNoBoxAndLeavesTheEdgesReady` in `OneSidedOutageTest`. The first case passes in its three forms.

**Cost.** None known: such a warden could not have written the roster.
