# The box's unit, read against systemd's and the kernel's manuals

None of these was seen on a running system, and none of the changes was run under systemd: `systemd-analyze verify` accepts the unit, and the wait was run by hand against a mock of the cgroup's folder.

| suspicion | outcome |
|---|---|
| With `KillMode=process`, a shutdown does not wait for the guard. | A second `ExecStopPost` waits until it has exited. A restart waits too: up to 25 s if the bucket is away. |
| Nothing orders the unit after a driver's daemon, which may then stop first. | `After=` names the common ones. |
| The OOM killer may choose the agent or the guard, which are larger than most apps. | `OOMScoreAdjust=-900`. A negative score is reset to 0 for apps, a driver's `start` and prepare steps. Untested, since lowering a score takes `CAP_SYS_RESOURCE`. |
| A cgroup's freeze is asynchronous, and `cgroup.events` is never read. | No change. The write makes every task of the cgroup trap on its way back to user space, as SIGSTOP does. `frozen 1` comes late only for tasks that are inside the kernel, and those run none of the app's code. Nothing waits on a freeze, and a stop is confirmed by removing the cgroup. |
