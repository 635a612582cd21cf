# F98: at the process limit a driver could not freeze

**Found by** an independent test of apps under an agent that is not root.

**How it showed.** Under `ulimit -u 150` one app leaked threads. The box lost the bucket, and a neighbour ran on two boxes for all 30 s watched.

**Cause.** Each call of the driver needs a process and a thread, from a limit that the apps shared.

**Fix.** Linux counts a user's tasks together, but holds each process to its own limit. Apps, a driver's `start` and prepare steps get one that is lower by a third, or by 2,048 at most (`AppLimits`).
Parking spare threads and ending them at a freeze was rejected, since a leak that retries takes the room first. A cgroup's `pids.max` allows no such reserve: there the failing `list` makes the box unwell, and the shipped unit sets no limit.

**Test.** `ProcessLimitIT.theDriverCanStillFreeze`. The case and its control pass.

**Cost.** Apps can start fewer processes, and each wake runs `prlimit`, a shell and one fork more (not measured).
