# A flush leaves a router behind, if both agent and guard were killed

**Found by** its author, while mending the rest of X18.

**How it shows.** Agent and guard are both killed, so neither turns forwarding off. The table `lamplighter-barrier` still drops routed packets. If the firewall is then flushed, the machine routes between its networks until a box starts.

**Cause.** Only a living process can keep a table through a flush, and the links' setting outlasts the process.

**Narrowed.** This was true after [every end of a box](later-link-makes-the-machine-a-router.md), and lasted until a reboot.

**Left to try.** Routing rules, which no flush removes.

**Test.** `NetworkLeftoversIT.ifBothDieAFlushStillLeavesNoRouter` is expected to fail.
