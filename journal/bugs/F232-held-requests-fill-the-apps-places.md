# F232: requests that waited for a move shut out those that need not

**Found by** an independent test of clients, with no fault.

**How it showed.** With `--drain-timeout 55s`, one poll of 50 s and 60 requests a second like it, a restart refused 276 of 3,431. Of the unrelated `GET /`, 8 of 279 were refused and 81 waited over 8 s.

**Cause.** A request that the box kept for the move took one of the app's places. Once those were gone, every request went back to its edge, where the wait counts towards `--hold-timeout`.

**Fix.** Requests that wait have places of their own, four for each of `--max-requests` (`RequestPlaces`). In the same case none fails.

**Weighed.** The edge could be told not to count the wait. Thousands of requests would then cross to the box four times a second, and an edge of 0.4.0 would still count it.

**Test.** `QuietMomentTest.requestsThatWaitForTheMoveLeaveTheAppItsPlaces`.

**Cost.** A box keeps more connections in a move, each with its headers and at most 64 KiB of body. An app's requests beyond twice `--max-requests` still wait at the edge, for its 25 s.
