# F231: a move cut quick requests that it had only just let in

**Found by** an independent test of clients, with no fault.

**How it showed.** Three overlapping requests of 8 s carried a drain to twice its timeout. 10 of 891 POSTs of 0.3 s got 504, the youngest 0.04 s old. So it was in `apps restart`.

**Cause.** `QuietMoment` let requests in until the instant at which it cuts all.

**Fix.** Once less than the drain timeout is left, a request is let in only if its kind is known to take a quarter of the rest at most. No request fails in either case, the third long one included.

**Weighed.** Holding all through the second half would be sure, but would shut an app with `--drain-timeout 55s` for as long.

**Tests.** `QuietMomentTest.noRequestIsLetInJustBeforeTheWaitMustEnd`, and the one after it.

**Cost.** In the second half of such a wait, requests on a path that it has not seen wait. In the last 2 s, all do.
