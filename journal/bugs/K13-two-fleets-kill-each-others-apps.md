# K13: two fleets on one machine killed each other's apps

**Found by** a [rehearsal of the release](../release-check.md).

**How it showed.** Two boxes had one name, bucket and endpoint, each in a network namespace with a store of its own. Each took the other's apps for leftovers.

**Cause.** The mark followed from those three alone.

**Fix.** The network namespace is part of it. A mark without it counts as the box's if the process is in the box's namespace, so the first agent after an upgrade still finds its predecessor's leftovers. A driver's switch is relieved only within the namespace.

**Test.** `LeftoversIT.aBoxOfTheSameNameAndEndpointInAnotherNetworkNamespaceLeavesTheAppsAlone`.

**Cost.** An agent that is restarted in a new namespace does not see leftovers in the old one. Those exist only if agent, guard and switch were all killed, and the apps were not.
