# R1: a container's sessions outlive an agent and a guard that stop together

**Found by** an independent test of the containers' network, with the script `sessions-outlive-their-box`. New with [the kernel's routing](../routing-containers.md). **Narrowed.**

**How it shows.** A container has 20 sessions at a database. Agent and guard are both killed, or both stopped until the kernel's timer kills the guard. The container dies, and 40 s later the database still has all 20,
with any locks that they hold. Nothing is written late. Under 0.6.1 the machine's kernel closed them.

**Cause.** The link and its rules go with the guard, before the container's closes can leave. Whoever clears the guard's flows tells the peers, and that is the agent or the machine's next container box.
If only the guard dies while the database is out of reach, the agent tries once and exits, and the rest likewise waits for the box's next start.

**Fix.** The guard of a container box starts a shell, `sweeper`, which waits for the guard's pipe to close. If the guard was killed, the shell becomes a small JVM that does what the agent would: it frees the flows, and redials each peer until that answers, for up to 15 minutes.
So a database that was out of reach hears too. It needs no guard or agent, and no kill by the program's name finds it while it waits.

| option that was not built | why not |
|---|---|
| A third process holds the router and its rules until the closes are out | A dead box's data could leave with them, and every link would no longer go with the guard. |
| The dead man's switch does it | Its script knows only cgroups, and the shipped unit waits for it before a restart. |

**Cost.** One idle shell for each container box. A box that was upgraded in place gets it with its next guard.

**Left.** A kill or a freeze of every process of the box, as by `docker kill` or `docker pause`. The database is then no worse off than after a power cut, which it must survive anyway.

**Tests.** `LateWritesIT.aContainersSessionEndsThoughAgentAndGuardDieTogether`. `andThoughTheirSweeperDiesToo` is expected to fail.
