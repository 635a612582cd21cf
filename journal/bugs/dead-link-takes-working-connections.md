# A dead link takes working connections with it

**Found by** `NatIT`, which failed once on a machine with a load of 220. **Fixed** for boxes that dial out.

**How it showed.** About 7 s after the NAT had lost its mappings, a GET was served, and the POST after it got 502.

**Cause.** This is read from the code and the run's timestamps. The failure was not seen a second time. The box's new control connection made the edge close its idle connections, but not its link, which was as dead.
Requests that came only then went on new connections, and their replies counted as signs of life, so the link was not suspected. When its time was up, the edge gave the box up, and closed the connections that worked.
On an idle machine the test's first request comes before the box has dialled again, and has the link replaced.

**Fix.** A control connection that comes while the last seems open also replaces the link. A box's first does not, so an edge's upgrade makes no more handshakes than before.

**Cost.** A box that reaches one edge at two addresses loses a sound link whenever it makes either control connection, and its requests may be held for a moment.

**What is left.** A listening box behind a firewall that restarts gives no such sign. A request that is in flight in the moment that its link times out can still get 502.

**Test.** `RouterTest.aDeadLinkThatIsReplacedTakesNoWorkingConnectionWithIt` shows both outcomes. `TunnelTest.twoAddressesOfOneEdgeDoNotOustEachOther` has the port's part. The simulator does not model this step.
