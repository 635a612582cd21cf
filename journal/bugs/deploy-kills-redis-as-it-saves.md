# A stop killed an app that was saving to its volume

**Found by** independent tests of hosting and of clients' records (`deploy-kills-redis-as-it-saves`, `sleep-kills-an-app-that-waits-to-save`).

**How it showed.** Redis was killed in its final save of 900 MB, and kept none of 100 confirmed records. The deploy exited 0. A dump of 200 MiB over 100 Mbit/s was cut in the same way at an idle sleep.

**Cause.** The stop timeout ran while the app waited for the keeper.

**Fix.** The keeper counts the time for which it keeps a run waiting, and the stop's clock stands still for it, until the run has moved twice its quota. A job's limit and the hang detector do the same. [The design](../waiting-for-volumes.md) has more.

**Cost.** Visitors wait for the whole stop. Redis's final save took 46 s on a loaded machine, and it kept all 100 records.

**Test.** `VolumeMountsIT.aStopsTimeStandsStillWhileItsRunWaitsForTheBucketAndAnEndlessReaderIsStillKilled` and `VolumeWaitTest`.
