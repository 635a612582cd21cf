# A box that is cut off keeps its apps' database locks

**Found by** an independent test of the clients, with the script `cut-off-box-keeps-its-database-locks`. **Fixed.**

**How it showed.** A box lost the bucket and the edges, but not the database. An heir served the app, while the frozen copy kept its sessions for as long as the cut lasted. Its kernel answered the database's keepalive.

**Cause.** A lapse only freezes. Runs were ended once the box learned of its seal, and nobody could tell it.

**Fix.** An outage of the bucket must cut nothing, and the bucket's silence looks the same in both cases. But in an outage the edges go on calling. So a box whose lease has lapsed, and which has then heard no edge for 30 s, resets its apps'
TCP connections to the outside, and logs `cut_off` (`Isolation`). Each peer is redialled until it has heard. The runs stay frozen, with their volumes, so no write is given up. If the lease resumes after all, the apps get an error from those sockets.

**Considered, and not built.** Ending sessions after any long lapse, or dropping a frozen run's acknowledgements, would cut every app's sessions in an outage. Killing the runs would lose what their volumes have yet to save.

**Cost.** An outage during which every edge is also away for 30 s now resets the apps' connections.

**What is left.** A box cannot tell that it is cut off if its fleet had no edge, or if an edge that has lost the bucket too still reaches it. That is an outage for all that it can see. Nor does a guard of 0.7.0, which an upgrade in place leaves, obey the order.

**Tests.** `IsolationTest`, `LateWritesIT.aBoxThatLosesTheBucketAndItsEdgesEndsItsAppsSessions` and `RouterIT.sessionsAreEndedAtBothEndsThoughThePeerWasAwayAndTheRunKeepsItsLink`.
