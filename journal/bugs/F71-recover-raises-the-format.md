# F71: `recover` on an emptied bucket shuts out a fleet of an older release

**Found by** an independent test of recovery, with every node on 0.3.0 and the command on 0.4.0.

**How it showed.** The new `cluster` object had format 2. The old boxes ran on, but none could start again.

**Cause.** The format was 2 unless an old node could be seen, and an emptied bucket shows no node at all.

**Fix.** It is 1 unless there is evidence: a setting that needs format 2, or a roster whose boxes are all new. The format then rises as in any upgrade. The same
mistake lay in wait just after the recovery, when the first box to return might be the only new one, so nothing raises the format unasked for 20 s after it.

**Tests.** `FormatUpgradeTest.anEmptiedBucketStaysOpenToOldBoxesUntilAllHaveHadTimeToReturn` and `aLostClusterObjectComesBackInTheFormatThatTheSettingsNeed`.

**Cost.** After a bucket has lost everything, a new fleet may be on format 1 until its next command that changes hostnames or settings.
