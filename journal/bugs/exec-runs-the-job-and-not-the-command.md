# `apps exec` ran the job, and not the command

**Found by** independent tests of the clients (`exec-runs-the-job-and-not-the-command`) and of hosting (`exec-runs-a-job-instead`).

**How it showed.** Three calls of `apps exec JOB -- ls` ran a yearly job three times. `ls` never ran.

**Cause.** A command woke its app as a visitor does, and a job never listens.

**Fix.** A command is refused, with the reason, for an app that has a schedule and has never listened. If the app's state has not been read yet, that happens at the gate before the launch.

**Cost.** A server with a schedule takes no command until it has run once.

**Test.** `JobTest.aCommandIsRefusedAndStartsNoJob`.
