# A shrinking fleet holds back every app of a slot

**Found by** an independent test of failover, with the script `shrinking-fleet-holds-back-a-whole-slot`. No release had the bug.

**How it showed.** Four boxes of five lost power in turn, each as the owner of a slot with three harmless apps. The healthy fifth box answered 503 `held-back` for all three.

**Cause.** The count of deaths that [N16](N16-slow-harmful-app-is-never-held-back.md) brought held back every app that had run at the last two, once one box was left or six had died. A count cannot tell those apps apart.
Their retrial then waited for a box to join.

**Fix.** The count holds back only a sole suspect, and only if the last two deaths are too far apart for a trial. Such a hold is always retried, even on a fleet's last box.
The binding stores how often the count has held each app back, so that the first pause is 15 minutes and later ones grow.

**Cost.** A harmful app with uneven times escapes again beside a busy neighbour, as in 0.7.0. Each retrial of a slow one can cost a box.

**Not changed.** A hold that a trial led to is still not retried on a fleet's last box until another joins.

**Tests.** In `HarmfulAppTest`, all five cases of `theAppsOfASlotThatLosesOwnerAfterOwnerAreNotHeldBackTogether` and `anAppThatSlowDeathsHoldBackIsRetriedThoughNoBoxJoins` failed before.
