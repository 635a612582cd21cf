# F229: a request that met a stopping app was refused after 28 s, where the hold is 25 s

**Found by** an independent test of the core, as what [F177](F177-requests-outlast-the-hold.md) left: 2 of about 11,000 requests under faults, after 28 and 34 s.

**How it showed.** An app commits on SIGTERM, the bucket takes no commit, and a request arrives as the app stops. It got 503 `bucket-away` after 28.3 s, and after 40.3 s with `--stop-timeout 15s`.

**Cause.** A box gave a request back for an unsettled commit only once the run was gone. The edge took the time until then for the app's start.

**Fix.** It does so while the run is stopping too, once none of its commits has been settled for 0.75 s.

**The first version** took any commit in flight for that. An independent test of it had an app that saved without a break for 30 s of its stop, on a sound bucket: 2 and 3 of 32 requests got `bucket-away`.

**Tests.** `OnDemandAppTest.andSoItDoesWhileThatRunIsStillStopping` and `CommitRateTest.anAppThatCommitsWithoutABreakIsNotStuck`.

**Cost.** A request that arrives as the commit begins to hang can wait a second more than others.

## Three other leads, which are no bugs

| lead | what it is |
|---|---|
| The refusal after 34 s came as a box woke from a pause of 10 s. | By reading: the request had been sent to that box. Until the box answers, an app may have it, so the edge cannot truthfully refuse it. It ends with the box's lease at the latest. |
| Ten 502s after SIGTERM of a box in an outage of writes. | Repeated twice, with 50 requests a second that take 0.4 s. The app had read all ten when it was frozen, and the box gave up 8 s after the lapse. The manual now says so. |
| An app had two GETs that no client sent. | The record is lost, but the box's check for a hang sends just such a `GET /`, with `User-Agent: lamplighter`. `Exchange.forward` throws rather than repeat a request, and no app saw one twice in the runs above. |
