# A long partition leaves a container's busy sessions open for good

**Found by** an independent test of the clients, with the script `long-partition-leaves-sessions-for-good`. **Fixed.**

**How it showed.** After six minutes of a partition the box rejoined. The database heard the end of the fenced run's idle session, and never that of its busy one.

**Cause.** Only the machine's table of connections named the peers to redial. It forgets a flow with unacknowledged data after 300 s, and a frozen run sends nothing that would renew it.

**Fix.** The router notes each container's flows when the apps are frozen (`NotedFlows`), and forgets them if the run is thawed. A redial also used to give up after 15 minutes, which a partition can outlast. Its time now stands still while the apps are frozen, and begins anew at the thaw.

**Considered, and not built.** A longer timeout for such flows would also keep those that a living app has given up, and they count against its 4,096.

**Cost.** One listing of the machine's connections at each freeze, on the router's thread.

**Tests.** `RouterIT.soIsThePeerOfAFlowThatTheMachineForgotWhileItsRunWasFrozen` and `RedialTest.itsTimeDoesNotRunOutWhileTheBoxMayBeCutOff`.
