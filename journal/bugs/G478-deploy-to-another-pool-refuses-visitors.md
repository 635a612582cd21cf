# G478: a deploy to another pool refused visitors

**Found by** an independent test of clients. 0.6.0 has it too.

**How it showed.** `deploy image=v2 pools=west` served nothing during a fetch of 40 s, and 328 of 490 requests got 503.

**Cause.** The app moved before the fetch, and its old version may not run in the new pool.

**Tried, and undone.** In 2e938907 the command picked the slot first, and ordered its owner to fetch. Only then did the app move there. All 475 requests were served, within 1.4 s. But nothing stored the deploy meanwhile, so [other commands ran wrong versions](G550-deploy-is-unseen-while-it-fetches.md), which is worse. Letting the old version run on the new box was not built: it would need its own image there.

**Fix.** The deploy is stored first, where the app is. Its owner has a box of the new pool prepare the version, moves the app, and gives the order again there (`DeployMove`). See [prepared heirs](../prepared-heirs.md).

**Cost.** It needs format 4. If the owner dies just after the move, the deploy is stored with no order, and the next command ends it after 15 s.

**Test.** `DeployToAnotherPoolTest`.
