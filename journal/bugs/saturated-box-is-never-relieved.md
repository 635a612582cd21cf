# A box that one hot app had saturated was never relieved

**Found by** the simulator, with Zipf traffic at 80% of the peak.

**How it showed.** A box had an app that needed 0.8 of its core, and 35 others that needed 0.25. It kept them all for the 160 s until it was killed, while other boxes were a third full and the hot app's queue grew to 1,000 requests. An heir that had inherited that app stayed so for almost 300 s.

**Causes.** There were two.

- A step plans its moves, and makes them in the next step, once it has read the giver's beat. After that plan the box seemed to have nothing left to offer, so it was passed over for 10 s. By then its beat was stale again.
- Nothing leaves a box whose beat says that it is recovering. A warden reads a beat again only when its load has changed, and a saturated box always reports the same load.

**Fix.** A box is passed over only if nothing was planned for it. The end of a recovery is news. The box sheds down to 85% of its cores, and the hot app stays, since it would take many times its start to catch up with its visitors.

**Cost.** A hot app's neighbours are restarted, as was always meant. A warden reads each heir's beat once more after a death, within the share that such reads have.

**Tests.** `BalancerTest.aBoxThatOneHotAppOverloadsShedsItsOthersUntilItHasSomeToSpare`, `BalancerTest.theHotAppStaysThoughABoxIsEmpty`, `LoadNewsTest.theEndOfARecoveryIsNewsThoughTheLoadIsTheSame` and `DeathsAtThePeakTest`.
