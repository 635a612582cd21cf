# G462: a step of the upgrade deleted a live cluster

**Found by** an independent test of the operator's tools: `changelog-step-5-deletes-the-live-cluster`.

**How it showed.** A fleet of 0.5.0 left a refused store by `backup` and `restore`, and followed the changelog's other steps. After the fifth, every hostname got 503 `damaged`.

**Cause.** That step said to delete `apps/` and `catalog/` at the top of the bucket. They are leftovers after a conversion, but `restore` writes the live cluster there.

**Fix.** The step is gone, since `cluster upgrade` now removes the apps' state from the old objects itself.

**Cost.** Those emptied objects stay in the bucket. The changelog that was released with 0.6.0 still has the step.

**Test.** `ManualTest.noStepDeletesAFolderOfTheBucket`. Only text has changed, so it reads the numbered steps of every page. The script takes the step only if the changelog has it.
