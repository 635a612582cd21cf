# F170: a restarted agent ended the dead man's switch in mid-freeze, and two copies ran

**Found by** an independent test of the drivers' fixes.

**How it showed.** Agent and guard were killed together, and the agent was started again at once, as the shipped unit does. With a driver that was slow but within its limits, 14 and 44 of 64 apps ran on two boxes, for up to 3.9 s.

**Cause.** The new guard ended the old switch first, and listed the leftovers afterwards. The switch is told the apps' names because a listing may outlast the lease.

**Fix.** The old switch stays until the new guard has confirmed that no leftover runs. No app starts before then, so it can kill none of the new ones.

**Test.** `DriverIT.theNextAgentRelievesASwitchThatIsStillAtWorkOnceItsAppsAreGone` fails without the fix. It replaces a test that demanded the cause.

**Cost.** For a while both call the driver.
