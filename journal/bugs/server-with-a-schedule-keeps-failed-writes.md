# A server with a schedule kept a failed version's writes

**Found by** an independent test of provisional writes (`server-with-a-schedule-keeps-failed-writes`).

**How it showed.** A visitor started a version that was set, which spoilt a file and exited with nothing sent. The fallback ran on the spoilt file, but only if the app had a `schedule`.

**Cause.** Every run of a version with a schedule was taken for a job, whose result leaves it even if it fails.

**Fix.** Only a run that is launched as a try of one of the schedule's times goes without a checkpoint, and only if it brings no folder. Any other that is a try by its end has its writes confirmed before its result is stored.

**Cost.** None.

**Test.** `ProvisionalRunTest.aScheduleDoesNotMakeThemStayIfAVisitorStartedTheRun`.
