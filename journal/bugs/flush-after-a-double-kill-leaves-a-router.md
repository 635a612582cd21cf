# A flush leaves a router behind, if both agent and guard were killed (narrowed)

**Found by** its author, while mending the rest of X18.

**How it shows.** Agent and guard are both killed, so neither turns forwarding off. The table `lamplighter-barrier` still drops routed packets. If the firewall is then flushed, the machine routes between its networks until a box starts.

**Cause.** Only a living process can keep a table through a flush, and the links' setting outlasts the process.

**Narrowed.** This was true after [every end of a box](later-link-makes-the-machine-a-router.md), and lasted until a reboot.

**Fix.** [The guard's sweeper](R1-sessions-outlive-agent-and-guard.md) turns the links off a few seconds after the guard's death, unless another box runs.

**Left.** Those seconds, and a kill of the sweeper too. Routing rules would end that, since no flush removes them. They were not built: with no process left to remove them, they would cut off a Docker that starts later, and no reload would help.

**Tests.** `NetworkLeftoversIT.ifBothDieTheirSweeperDoes`. `ifAllThreeDieAFlushStillLeavesNoRouter` is expected to fail.
