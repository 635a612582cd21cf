# F232: requests that waited for a move shut out those that need not

**Found by** an independent test of clients, with no fault.

**How it showed.** With `--drain-timeout 55s`, one poll of 50 s and 60 requests a second like it, a restart refused 276 of 3,431. Of the unrelated `GET /`, 8 of 279 were refused and 81 waited over 8 s.

**Cause.** A request that the box kept for the move took one of the app's places. Once those were gone, every request went back to its edge, where the wait counts towards `--hold-timeout`.

**Fix.** Requests that wait have places of their own, four for each of `--max-requests` (`RequestPlaces`). In the same case none fails.

**The first version** ignored the box's limit on connections. An independent test of it had an open-file limit of 4,096, and a neighbour got 503 for 110 of 421 requests.
The places are now no more than the connections that `--max-requests` leaves, or half of all.

**Weighed.** The edge could be told not to count the wait. Thousands of requests would then cross to the box four times a second, and an edge of 0.4.0 would still count it.

**Tests.** `QuietMomentTest.requestsThatWaitForTheMoveLeaveTheAppItsPlaces` and `RequestPlacesTest`.

**Cost.** A box keeps more connections in a move, each with its headers and at most 64 KiB of body. An app's requests beyond its share of those places still wait at the edge, for its 25 s.
