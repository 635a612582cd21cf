# G555: a move just after a failed deploy ran what had only been set

**Found by** an independent test, as a lead: a rebalance around a slow deploy started a bad version. `move-around-a-failed-deploy` isolated it with real processes.

**How it showed.** One version ran, a second was set, and the deploy of a third failed. The app was moved while the first was starting again. The visitors who had waited through the deploy got the second, for four apps of four. Four moves during the trial did no harm.

**Cause.** The box struck `returning` out as it launched the old run.

**Fix.** It does so once that run is ready. A deploy that had moved the app no longer strikes it out for a run that is still starting.
A move after that still starts what was set, as the manual says.

**Cost.** A failed deploy that had moved a run makes its box read the roster once more.

**Test.** `FailedDeployTest.orThoughItIsMovedBeforeItIsReadyAgain`.
