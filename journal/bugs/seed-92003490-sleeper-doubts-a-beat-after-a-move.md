# A warden that slept doubts a dead box's beat after a move (fixed)

**Found by** small seed 92003490 at 0f979220, which fails `DeathKnownIn45`.

**How it showed.** One box was suspended for 43 s. Meanwhile the other two died, and a move began to a store whose clock was 56 s ahead. 15 s after it woke, it had sealed neither, though the lease was 2 s.

**Cause.** `BucketMove.translate` leaves the stamp of a beat that was silent for 8 s when the move began. `BeatTable.followMoves` shifts every watch by the lead, also one of an earlier version of that beat.
The last version then looks older than the one before it, and so passes for one that was put back. Such a beat is watched for the longest lease. The seal is late, and never early.

**Fix.** A watch is not shifted forward if the move keeps its stamp (`BeatAge.shifted`). Any older version has a kept stamp too, so one that is put back still looks older than the one watched.
A watch that is in doubt, or whose stamp is not known, is shifted as before, and so is every watch if the target's clock is behind. The models leave stamps out, so they are unchanged. It costs nothing.

**Test.** `ClusterMoveTest.evenIfTheTargetsClockIsAhead` failed before. The test before it has the same history with no lead.
