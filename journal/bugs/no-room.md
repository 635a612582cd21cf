# Visitors waited a minute for a box of 0.7.0 that had no room

**Found by** an independent test of the edge (`BOX=old no-room.js`), before the line was released.

**How it showed.** During an upgrade, the visitors of an app that its box had no room to start got 503 after 60 s, and not after 8 s.

**Cause.** Such a box says `overloaded` where a newer one says `no-room`. While an app starts, the line took that to mean that the one request had no place.

**Fix.** A box now marks its refusals with `Lamplighter-From-Box`. An unmarked `overloaded` during a start is the answer for the whole line, except for requests of a planned move.
One that comes after half of the reply timeout is not, since that is how a box says that the start's turn is late.

**Rejected.** Judging by how long the box had kept the request. A busy heir is slow to refuse too, and its orphans' visitors would all have been dismissed.

**Cost.** A box of 0.7.0 that has no place for any request also dismisses the line.

**Tests.** `LineTest.alsoFromABoxThatCallsThatOverload`, `butNotIfItOnlySaysThatTheStartsTurnIsLate`, and `LimitsTest.anEdgeCanTellThatARefusalIsFromABoxThatKnowsOfLines`.
