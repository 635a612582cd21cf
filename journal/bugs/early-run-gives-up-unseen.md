# An early run gave up on its database unseen, and then served without it

**Found by** reading: the manual admitted it, and a review listed it as X5.

**How it showed.** An app starts early, tries its database, times out, keeps the socket, and goes on without the database. The heir adopted that run. Early starts are on by default, so this was a wrong answer after one ordinary death.

**Cause.** The guard listed the run's waiting sockets every 200 ms, and took only a socket that had vanished for a sign of giving up. A kept socket, or a wait between two looks, left no sign.

**Fix.** The guard no longer guesses what the app made of its wait. A held run that has sent any packet is never let out. The fact comes from two of the kernel's counters, which never fall: the packets on the container's link, where a held
packet shows as a request for the next hop, and the numbers that the keeper's queue has given out, since a volume's gate comes before the link. Calls to the state API go by loopback, and do not count. `early.pml` has the count as a step of its own.

| option | why not |
|---|---|
| Drop held packets, and delete the unresolved next hop | A packet that is sent between the count and the opening would be dropped, and the opening waits for a lock of the whole machine. |
| A counter in an nftables rule | It needs a rule in every sandbox. |
| Leave the run alone until its adoption | Its volume would be loaded again after the claim. The look every 200 ms stays for that reason, and safety does not depend on it. |

**Cost.** An app that calls the outside as it starts gains nothing from an early start. It used to keep what it had done up to its first call. It is also tried early twice, as any run that ends is. Neither was timed.

**Tests.** `RouterIT.aHeldRunThatConnectsIsNotLetOutThoughItKeepsItsSocket`, and the apps `keeps` and `keeps-too` in `EarlyRunIT`, without and with a volume. Tests which said that a held run's packets leave at its adoption now say that it is not adopted.
