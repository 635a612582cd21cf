# A link that came up after a container box made its machine a router

**Found by** an independent test of containers and their images.

**How it showed.** In `later-link-makes-the-machine-a-router`, a stranger on the public link read from a private network, once a link to that had come up after the box. Two bridges did the same (`BRIDGES=1`). So did a flush of the firewall while no box ran (X18).

**Cause.** The box set `ip_forward` for good. Its table dropped packets only between the links of that moment, and accepted all between bridges.

**Fix.** `Barrier` leaves `ip_forward` off, and turns forwarding on for each link and for those to come. Its table drops by default. It accepts the boxes' links, the links that somebody else told to forward, and frames within one bridge. The last box that ends turns the links off again.
The box writes 253 where others write 1. The kernel takes both for "on", so the setting itself records who made it, and no flush or crash can separate the two.

| option | why not |
|---|---|
| Keep `ip_forward=1`, and drop by default | A Docker that starts after the box finds forwarding on, and changes nothing. The box could not see that, and would cut off Docker's containers for good. |
| Forward only on the box's own link | The kernel asks the link on which a packet comes in, and replies come in on any. |
| Routing rules in place of the table | Not tried. No flush removes them, but they would have to come before those of every VPN. |

The script waits for `ip_forward` to be 1, and lists the old table. It passed, also with `BRIDGES=1`, in a copy that waits for the public link's own setting and lists all tables.

**Cost.** Whoever turns forwarding on while a box runs waits up to 10 s for it. A machine on which 0.7.0 has set `ip_forward` keeps that setting and the old table, since others may rely on them by now. It is mended by a reboot.

**Left.** [A flush after both agent and guard were killed](flush-after-a-double-kill-leaves-a-router.md).

**Tests.** In `RouterIT`, those from `theMachineDoesNotBecomeARouterForItsNeighbours` to `norDoesAFlushMakeItOne`. `NetworkLeftoversIT.whicheverOfAgentAndGuardSurvivesClearsAll`.
