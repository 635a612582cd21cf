# A volume's opening that was only slow counted as a failed start

**Found by** a review of [the fix for a box that cannot open volumes](box-without-its-volume-bucket-keeps-apps-dark.md), whose cost it was.

**How it showed.** A box's beats landed, while each of its calls for a volume took about 10 s. After 20 s the app's visitors got `app-failed`, and the app could be moved to another box.

**Cause.** The agent heard of no progress from the keeper, so it could not tell a slow opening from one that was stuck.

**Fix.** The keeper reports each new answer of the bucket until the volume is open (`Answers`), and the agent counts its 20 s from the last. So does the wait for a volume that is loaded ahead.
An answer that has come before does not count, or a box that can read but not write would never fail. The first version left out refused writes, and the test still failed: a refusal is how a write whose reply was lost moves on.

The simulator's keeper uses the same class. `BystandersUndisturbed` now lets an app move only if its opening has had no new answer for 20 s, where any opening of 20 s did before.

**Cost.** A few more messages from the keeper for each opening. Under a keeper of 0.7.0 the 20 s count from the beginning.

**Test.** `VolumeEditsTest.anOpeningThatIsOnlySlowIsNoFailedStart`. `anAppLeavesAnHeirThatBeatsButCannotOpenItsVolume` shows that a stuck one still fails.
