# F264: starts that the guard held back were blamed on the apps

**Found by** an independent test of the fixes of [F208](F208-late-start-at-a-lapse.md) and [F246](F246-one-process-holds-up-a-whole-box.md).

| how it showed | cause | fix |
|---|---|---|
| A one-core driver's box was asked for 48 apps that each need 12 s. Eight were killed in mid-start, with `app-failed`. With 80 apps of 17 s, 32 were. | The guard holds a start until the lease has room to freeze it, but the start timeout ran from the agent's order. | The guard says when it holds a start, and when it lets it go. The timeout runs from then. After 45 s of waiting in all, requests get `overloaded`, and the app has no failure. |
| Beside one leftover that could not be killed, each wake on a full box got `app-failed` after 30 s, and no idle app was put to sleep. | The guard counted the leftover in the time to freeze, and the agent did not count it among its apps. | A leftover that has outlasted a kill takes one of the box's places. Counting every leftover would make a new agent look full while it clears them. |

A start that waits for its own leftover, or for a `list` that fails, still times out as before, since that is what moves its slot to a box that can run it.

The tester's scripts pass: 48 of 48, 80 of 80 and 50 of 50 get 200.

**Tests,** each seen to fail without its rule: in `OnDemandAppTest`, `theStartTimeoutBeginsWhenTheGuardLetsTheStartGo` and `aStartThatIsHeldBackTooLongIsNoFailureOfTheApps`; `GuardedAppsTest.startWaitsForALeaseThatIsLongEnoughToFreezeItToo`;
and `GuardedDriverTest.leftoverThatCannotBeKilledHoldsUpOnlyItsOwnApp`. That the agent subtracts the leftovers is shown only by the script.

**Cost.** Two more messages for a start that is held.
