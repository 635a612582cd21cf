# A hung job held up its app's changes, and its box's upgrade

**Found by** an independent test of scheduled jobs, and by the simulator (X13: seeds 91005998 and 92300366).

**How it showed.** During the deploy of a job of 200 s, `apps set` of that app failed after 90 s, and an upgrade in place of its box gave up. A version that hung did that for its whole `job-timeout`.
And an app that was set to a sound server stayed dark until its earlier version had timed out as a job.

**Cause.** A deploy's verdict is the end of its run, and other changes and upgrades waited for the verdict. A run that was stopped gave none, so after a restart the new version was tried again. A `set` stopped no run.

**Fix.** A run that has outlasted the start timeout without listening holds nothing up.

- A restart fails its deploy. So does any change that waits for that deploy: every 5 s it gives the owner an order that names the version (`Order.Define.overtakes`, format 5). The owner decides, since only it knows its start timeout.
- A visitor, or `always-on`, ends a job whose version has been replaced. The `set` alone does not, or changing a variable would kill a sound job halfway.
- An upgrade in place carries the trial over, with its build and with whether its writes are still provisional. The next agent begins the order again, and joins the run. Ending the job would have been simpler, but an upgrade restarts no app.

`Recovers` no longer excuses an app behind a hung job.

**Cost.** A sound job's deploy that takes longer than the start timeout fails if somebody changes the app meanwhile. It says why, and the later command no longer fails.

**Tests.** In `JobTest`, those from `aRestartEndsSuchADeploy` to `orIsAlwaysOn`. In `JobsTest`, those from `aServerThatIsSetWhileAJobHangsServesItsFirstVisitor` on.
