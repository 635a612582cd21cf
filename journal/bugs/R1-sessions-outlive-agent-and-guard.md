# R1: a container's sessions outlive an agent and a guard that stop together

**Found by** an independent test of the containers' network, with the script `sessions-outlive-their-box`. New with [the kernel's routing](../routing-containers.md). **Open.**

**How it shows.** A container has 20 sessions at a database. Agent and guard are both killed, or both stopped until the kernel's timer kills the guard. The container dies, and 40 s later the database still has all 20,
with any locks that they hold. Nothing is written late. Under 0.6.1 the machine's kernel closed them.

**Cause.** The link and its rules go with the guard, before the container's closes can leave. Whoever clears the guard's flows tells the peers, and that is the agent or the machine's next container box.
If only the guard dies while the database is out of reach, the agent tries once and exits, and the rest likewise waits for the box's next start.

**Not tried.** A third process could hold the router's namespace and the session that owns the rules until the closes are out, and leave the fencing to the filter. That gives up the rule that every link goes when the guard does.
The database is no worse off than after a power cut, which it must survive anyway.

**Test.** `LateWritesIT.aContainersSessionEndsThoughAgentAndGuardDieTogether`, which is expected to fail.
