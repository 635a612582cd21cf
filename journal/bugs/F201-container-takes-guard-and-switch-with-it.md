# F201: a killed container left its driver's apps running for good

**Found by** an independent test of apps and drivers.

**How it showed.** The agent was the first process of a PID namespace, and its driver asked a daemon outside. When the agent was killed, two copies ran for all of the 20 s that were watched.

**Cause.** The kernel ends a namespace's processes with its first, the guard and the switch among them. Nothing inside can outlive that, so nothing can fence an app outside.

**Fix.** In any PID namespace but the machine's own, a driver's app must listen on a socket that a process of that namespace holds. Any other is killed as its start returns, and the log says why. `--allow-late-freeze` accepts the risk.
A container that is killed during such a start can still leave that app, which has had no request.

| other option | why not |
|---|---|
| Refuse a driver if the agent is process 1 | `docker kill` does the same under any init. |
| Refuse every driver in a container | One that starts its apps inside, as the example does, is safe there. |

**Test.** `DriverIT.aBoxInAContainerRunsOnlyAppsThatWouldEndWithIt`. It was run with `unshare`, and not with Docker.

**Cost.** Such a box must move out of its container at the upgrade, or be given the flag. So must one whose apps are inside but have addresses of their own. It finds out at its first wake, and not at its start.
