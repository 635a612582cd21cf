# A signal made `setpgid` fail (partly open)

**Found by** an independent test of how apps are stopped.

**How it showed.** A Python supervisor with a handler for SIGCHLD forked 400 short workers, and gave each a process group. 146 of its calls of `setpgid` failed with EINTR. POSIX has no such failure, so programs do not repeat the call.

**Cause.** [N2's filter](N2-daemon-runs-for-an-instant-after-a-pause.md#hearing-of-each-group) made the call wait for the guard. A signal ends that wait, and only a handler with `SA_RESTART` has the call repeated.

**Fix.** A `setpgid` that names a process no longer waits. That is the form that a parent uses, whose children's exits are the signals. `setsid` and `setpgid(0, ...)` still wait. They are called just after a fork, with no children and no timers, and by most runtimes with signals blocked.

**Cost.** A group that is made only by naming its leader, as by bash after `set -m`, is left to the guard's looks, as in 0.6.1. So N2 is open for it.

| option | why not |
|---|---|
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | It protects the wait only once the guard has received the call. A signal that comes before that still fails it. |
| No filter | Every daemon would be open to N2 again. |
| A PID namespace for each run | [Built, and undone](N2-daemon-runs-for-an-instant-after-a-pause.md#a-pid-namespace-for-each-run-undone). It ended both bugs for root, but let two programs hold one lock file. |

**Left.** A process that gets a signal during its own `setsid` or `setpgid(0, ...)`.

**Tests.** `InterruptedCallsTest`, whose second test is expected to fail.
