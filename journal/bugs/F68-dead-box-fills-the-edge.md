# F68: a dead box's requests failed a live box's

**Found by** an independent test of witnesses.

**How it showed.** In a ride-out, 10% of a live box's requests got 503. With no outage, 1 to 3 in 1,590 still did.

**Cause.** Requests that waited for the bucket were charged to no box, though in a ride-out others still serve. And when a dead box's requests went to its heir they took the heir's share with them, whatever it held.

**Fix.** A suspected box's requests keep to its share in an outage too, and a request stays on the account that it first had.

**Test.** `RouterTest.inAnOutageOnlyASilentBoxsRequestsAreKeptToItsShare` and `ContainmentTest.requestsThatWaitedForADeadBoxDoNotUseUpItsHeirsShare`. The case went from 147 failures to 0, and its control from 3 to 0.

**Cost.** In an outage fewer requests are held for a silent box.
