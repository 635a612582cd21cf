# A repair did not end a failing app's pause

**Found by** an independent test of hosting (`restored-app-is-still-refused`).

**How it showed.** After `volumes restore` and `apps restart`, a mended app got `app-failed` for 26 s more.

**Cause.** Forgetting an app's failures cleared their count, but not the pause that was running.

**Fix.** It clears both. **Cost.** None.

**Test.** `RestartBackoffTest.aRepairEndsThePause`.
