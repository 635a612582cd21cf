# K71, N22: an app of unknown size outgrows a full box (partly open)

**How it shows.** A box of 1,000 MiB runs nine idle apps of 90. A tenth, which declares no `memory` and has never run, takes 500 as it starts, and the kernel kills it.

**Cause.** The box reserves the median of the neighbours, and makes more room only at its next reading of the memory. The next start reserves more than this one reached. See [who gives way](../giving-way.md).

**The neighbour.** The kernel kills the largest *process*. So a start that had many small ones, or met a larger neighbour, got an app killed that was serving.

**Fix for that.** A run begins with an `oom_score_adj` of 1000, which the guard lowers to 500 once it is ready. `DefinedRunTest.aStartThatFillsTheBoxIsKilledAndNotItsNeighbour` shows it on a real kernel.

**Cost.** If it is a serving app that fills the box, an innocent start dies first. The guard writes one file for each process of a run.

**Where a neighbour can still die.** The scores differ by half of the memory, so a process that holds more than that still comes first. A lower score for serving apps would bring the agent as much closer.
An app that grows after it is ready ranks with the others, and a driver's daemon chooses its own scores.

**Not built.** A limit on the start's cgroup, at what is free, would spare even that process, but would kill starts for which room is made today. To save the start too, it must wait at that limit while others give way:
`memory.high` under cgroup v2, and `oom_kill_disable` under v1. That is the fix left to try.

**Fix for the start, in 0.7.0.** A container always has a limit, the box's `--app-memory` if its app declares none. Before a start of unknown size, idle apps sleep until that much is free.
 `UnmeasuredAppTest` is the former expected failure, and `UnknownSizeTest` has the bounds:

| option | verdict |
|---|---|
| Reserve the limit like a declared size | Not built. At the default of 512 MiB, ten times the usual size, it would put apps in use to sleep, refuse apps that fit, and keep orphans of a known size waiting. |
| Make room for the limits of all such starts together | Built first. Two small strangers emptied a box of 1 GiB, and `BystandersUndisturbed` caught that in 2 seeds of 250. |
| **Only idle apps give way to it, and the start waits for them for a second at most** | Built. An app that ignores its stop signal would otherwise cost the visitor 10 s. |

**What is open** is a start that outgrows a box whose other apps are in use or slow to stop, and a plain process, which has no limit.
`aBoxFullOfAppsInUseMakesRoomForALargeAppThatItHasNeverRun` in `KnownGapsTest` shows the first, and is expected to fail.
