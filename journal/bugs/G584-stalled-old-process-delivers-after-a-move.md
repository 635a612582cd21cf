# G584: a stalled old process delivered messages after a confirmed move

**Found by** an independent test of the core (`old-process-delivers-after-a-confirmed-move`). 0.6.0 has it too.

**How it showed.** After an upgrade in place, the old process stalled for 4 s while a name moved. The former app then read 20 of 20 WebSocket messages that were sent after the confirmation.

**Cause.** The acting agent counted a carried request as over once it had *sent* the order to cut it. On waking, the old process relayed what waited in its sockets before it read that order.

**Fix.** Such a request counts as unread until its carrier has answered for it or is gone. Only then does the kernel's count begin. Stops and handovers do not wait for that, since they end the app.
The first version forgot the doubt at a second upgrade, and in a [merge](G580-leaving-visitors-keep-a-moved-name-dark.md), as a second test showed (`second-upgrade-forgets-a-stalled-carrier`, `merge-forgets-a-stalled-carrier`).

**Cost.** The name waits for a stalled process, and after the hang timeout its old app is restarted. Another upgrade waits for that process too, and fails after 45 s.

**Test.** `CarriedRequestsTest.aHostnameLeavesOnlyOnceTheLastAgentHasCutItsRequests` and the three after it. All fail without the fix. In the script the app now reads none.
