# A volume's opening that is only slow counts as a failed start

**Found by** a review of [the fix for a box that cannot open volumes](box-without-its-volume-bucket-keeps-apps-dark.md), whose cost it is. It is open.

**How it shows.** A box's beats land, while each of its calls for a volume takes about 10 s. After 20 s the app's visitors get `app-failed`. The app may be moved to another box too. Later visitors are served.

**Cause.** The agent hears of no progress from the keeper, so it cannot tell a slow opening from one that is stuck.

**The fix that is left** is for the keeper to report each answer that it gets, and for the agent to count the 20 s from the last. It was not tried.

**Test.** `VolumeEditsTest.anOpeningThatIsOnlySlowIsNoFailedStart`, which is expected to fail.
