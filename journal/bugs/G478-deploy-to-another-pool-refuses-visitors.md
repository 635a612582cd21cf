# G478: a deploy to another pool refused visitors (open)

**Found by** an independent test of clients. 0.6.0 has it too.

**How it showed.** `deploy image=v2 pools=west` served nothing during a fetch of 40 s, and 328 of 490 requests got 503.

**Cause.** The app moved before the fetch, and its old version may not run in the new pool.

**Tried, and undone.** In 2e938907 the command picked the slot first, and ordered its owner to fetch. Only then did the app move there. All 475 requests were served, within 1.4 s. But nothing stored the deploy meanwhile, so [other commands ran wrong versions](G550-deploy-is-unseen-while-it-fetches.md), which is worse. Letting the old version run on the new box was not built: it would need its own image there.

**Left to try.** Store the deploy before that fetch, and let the boxes finish the move, so that it outlives its command.

**Test.** `DeployToAnotherPoolTest.aVisitorIsServedDuringTheFetch` and `itDoesNotMoveIfThatFetchFails`, expected to fail. The script is `deploy-to-another-pool-refuses-visitors`.
