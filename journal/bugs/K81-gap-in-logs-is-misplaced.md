# K81: a gap in followed logs is marked in the wrong place

**Found by** an independent test of following an app's output through moves.

**How it showed.** An app moved to another box and back between two reads. The reader got lines 1, a gap, 2 and 4, where line 3 was missing. A live reader could get the gap after line 4.

**Cause.** `LogFollower` put the gap at the head of whichever page it was reading when its edge noticed the other owner.

**Fix.** The edge now [reads the other box too](../app-output.md), so line 3 is not missing. If that box cannot be read, the gap goes where the lines' own generations jump past its stay.

**Test.** `LogFollowerTest.eachGapStandsBetweenTheStaysThatItParts`, and the tests before and after it.
