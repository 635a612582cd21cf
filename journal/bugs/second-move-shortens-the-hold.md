# A request that met a second move waited only 10 s for room

Found by reading the edge's lines, after a report that a request which finds a full box after a planned move waits only 10 s.

**What is so.** A request that has waited for the move waits for room for the whole `--hold-timeout`. One that comes in the 10 s after the move waits for up to 10 s, and at any other time it would be refused at once.
That breaks no promise: the box is full, and the request never met the move. A longer wait would let an overload leave a line that outlasts it.

**How the bug showed.** In a unit test, such a newcomer was then given back for another move of its app, which ended on the same box. It was refused as `overloaded` 10 s later. It was not tried on real processes.

**Cause.** The mark of a newcomer stayed with the request for as long as its box did.

**Fix.** A request that has waited for a move loses the mark. It costs nothing.

**Test.** `LineTest.alsoIfItHadComeJustAfterAnEarlierMove`.
