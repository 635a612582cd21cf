# F201: a killed container left its driver's apps running for good

**Found by** an independent test of apps and drivers.

**How it showed.** The agent was the first process of a PID namespace, and its driver asked a daemon outside. When the agent was killed, two copies ran for all of the 20 s that were watched.

**Cause.** The kernel ends a namespace's processes with its first, the guard and the switch among them. Nothing inside can outlive that, so nothing can fence an app outside.

**Fix.** A box with a driver refuses to start in any PID or cgroup namespace but the machine's own. The second stands for a container that shares the machine's process ids, and is killed through its cgroup.
`--allow-late-freeze` starts it anyway, which is safe if the driver starts apps only inside.

| other option | why not |
|---|---|
| Refuse a driver if the agent is process 1 | `docker kill` does the same under any init. |
| Kill each app whose listening socket is not held inside the container, as its start returns | Built first (909f8be5 has it), and removed. A container that was killed during a start left two copies for all of the 15 s that were watched. It also compared only the port. Nothing shows where a driver starts apps until it has started one. |

**Test.** `DriverIT.aBoxInAContainerCallsItsDriverOnlyIfAskedTo`, seen to fail without the fix. It was run with `unshare`, and not with Docker.

**Cost.** A driver's box must move out of its container at the upgrade, or be given the flag, even if its apps are inside. It finds out at its start.
