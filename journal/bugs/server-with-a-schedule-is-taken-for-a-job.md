# A server that was given a schedule was taken for a job

**Found by** an independent test of the fixes to jobs (`server-with-a-schedule-is-taken-for-a-job`), before any release had them.

**How it showed.** A running server got `apps set schedule=...`. `apps exec` was then refused while it served, and on a box with `--always-on` its heir did not start it.

**Cause.** [Two](exec-runs-the-job-and-not-the-command.md) [fixes](always-on-box-repeats-a-finished-job.md) began to depend on the stored fact that an app has listened. That was stored only as a run with a schedule began to listen, and only if the app had no result yet.

**Fix.** It is stored whenever a run serves and the fact is missing: after a new schedule, an upgrade in place, or a job's change into a server. A run that serves always takes commands.

**Cost.** One write of the binding in each of those cases. A scheduled server that an `--always-on` box of 0.7.0 ran, and that moves before it is upgraded, waits for its first visitor or its next time.

**Test.** `JobTest.aServerThatIsGivenAScheduleAsItServesStaysAServer`.
