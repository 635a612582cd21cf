# A warden that slept doubts a dead box's beat after a move (open)

**Found by** small seed 92003490 at 0f979220, which fails `DeathKnownIn45`.

**How it showed.** One box was suspended for 43 s. Meanwhile the other two died, and a move began to a store whose clock was 56 s ahead. 15 s after it woke, it had sealed neither, though the lease was 2 s.

**Cause.** `BucketMove.translate` leaves the stamp of a beat that was silent for 8 s when the move began. `BeatTable.followMoves` shifts every watch by the lead, also one of an earlier version of that beat.
The last version then looks older than the one before it, and so passes for one that was put back. Such a beat is watched for the longest lease. The seal is late, and never early.

**Why it is open.** The likely fix is to shift a watch forward only if its stamp would be translated too. That changes what counts as a beat that was put back, on which the safety of a seal rests, and it has been neither modelled nor run through a campaign.

**Tests.** `ClusterMoveTest.evenIfTheTargetsClockIsAhead` is expected to fail. The test before it has the same history with no lead, and passes.
