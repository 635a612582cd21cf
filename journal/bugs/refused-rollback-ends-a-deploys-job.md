# A rollback ended a deploy's job, and said that it had left the app alone

**Found by** an independent test of [the fix for hung jobs](hung-jobs-deploy-holds-its-app.md) (`refused-rollback-ends-a-deploys-job`).

**How it showed.** `apps rollback --to 99` during a sound job's long deploy stopped that job, and then exited 1 with "was left alone". A valid `--to` was refused in the same way.

**Cause.** The command ended the job before it had checked its own change. It then took the failure that it had caused for another command's doing.

**Fix.** Only a change that could then be made ends a job. A rollback to a named version goes on afterwards. A plain one says that the deploy has been ended, and goes no further back, since undoing that deploy is all that it asked for.

**Cost.** None.

**Tests.** In `JobsTest`, `aChangeThatWouldBeRefusedEndsNoJob` and the two before it.
