# G550: a deploy to another pool was unseen while it fetched

**Found by** an independent test of the fix of [G478](G478-deploy-to-another-pool-refuses-visitors.md). No release has it.

**How it showed.** While `deploy image=v2 pools=west` fetched, a rollback exited 0 and served v0, and then v2 landed. A later deploy of v3 was confirmed, and replaced by v2. Ctrl-C dropped the deploy.

**Cause.** The command waited for the whole fetch before it stored `BeginDeploy`.

**Fix.** That part of 2e938907 is undone, in a6052980. Storing the deploy first is no small change: it lasts only while its order waits in one slot's binding, and a move interrupts it.

**Cost.** G478 was open again, until 0.7.0.

**Test.** `DeployToAnotherPoolTest.aDeployThatIsGivenDuringTheFetchComesAfterIt`. The script is `deploy-to-another-pool-is-unseen-while-it-fetches`.
