# F242: `recover` dropped the newer settings that running boxes had told it

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was taken, a setting changed, and the backup put back under a running box. After `recover` the setting had gone back, with no note.

**Cause.** The box had put its settings in `rosters/choices`, which counted only if its epoch was above the roster's. But the box's halt and the recovery's own had each raised the restored roster's epoch.

**Fix.** The copy counts if it is newer than the roster's last change to the settings or the drained boxes. If the head's changes do not reach back to one, their start stands in for it.
Within one history such a copy has the same choices as the roster, so preferring it loses nothing. Leaving out only the halts would miss a warden that wrote the restored roster before anybody noticed.

**Tests.** `RecoveryTest.theSettingsThatBoxesKnowOutrankAnOlderRosterHoweverOftenThatIsHalted`, seen to fail without the fix. `butAnOlderCopyOutranksNoLaterSetting` guards the other direction.

**This fix was broken** by an independent test. A box that started during `recover` read the restored roster with its halts, and saved those settings under that higher epoch, over the true ones.
A box now gives its copy the epoch of the last choice too. `andABoxThatStartsOnThatRosterDoesNotReplaceThem` was seen to fail without that.

**Cost.** The epoch that a box tells `recover` to start above ([K5](K5-generations-fall-after-a-clock-step.md)) may be lower by the changes that one head holds, which come out of the slack of 10,000.
