# F41: `apps restart` exited 0 while the earlier run still answered

**Found by** an independent test of witnesses, with `ride-out=on` and a site cut off.

**Cause.** The command took "the owner has left the roster" for "the owner has stopped". A box that rides out an outage leaves the roster on time and serves on.
Changes to hostnames knew that; three other commands had tests of their own.

**Fix.** `Binding.rider` names an owner, past or present, that is not known to have stopped. `apps restart` and `apps move` wait until there is none, and `drain` and `evict`
until the box is not unconfirmed. The last three were twins that nobody had shown.

**Test.** `AppCommandsTest.noCommandIsDoneWhileTheLastOwnerMayBeRidingOutAnOutage` fails on 0.4.0. The first case and its control pass.

**Cost.** These commands time out until `confirm-down`.
