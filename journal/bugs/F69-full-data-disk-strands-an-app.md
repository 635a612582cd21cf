# F69: a full disk stranded a driver's app

**Found by** an independent test of the operator's everyday mishaps.

**How it showed.** With `--data` full, a sleeping app stayed dark and never moved, and `status --strict` exited 0.

**Cause.** The answers of `start` and `list` went through files in `--data`. The start failed, and no listing could confirm that it had stopped, so it never counted as a failure.

**Fix.** Answers come through a pipe, which is read up to the call's exit (`DriverAnswer`). An app whose stop is not confirmed within `--start-timeout` is named as failing, whatever the cause.

**Tests.** `DriverIT.anAppStartsThoughNothingCanBeWrittenUnderTheBoxsData`, and `FailingAppsTest.aRunThatDoesNotStopIsReported`. In the case the same box serves at once.

**Cost.** A thread for the length of each such call.
