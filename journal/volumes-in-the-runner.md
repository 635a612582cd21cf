# Volumes in the runner: the keeper's process, mounts and limits

**Problem.** The [file system](volume-file-system.md) is one process that every container with a volume waits on. It must not weaken the guard, and no app may harm
another through it. Times were taken while other work loaded the machine's 32 cores to between 80 and 110, so they are upper bounds.

## The keeper and its mounts

| question | chosen | instead of | why |
|---|---|---|---|
| Output after the keeper's death | The volume's thread owns a robust futex in the counters' page | The guard kills the run, and tells the agent | The app's calls fail at once, and it could answer 200 from an empty folder before either had heard. The kernel marks the futex before it closes the device, for one more load in the gate. |
| A hang | A ping each second. Eight unanswered, or a volume's thread in one step for thirty, and the guard kills the keeper. | Ending one volume | Only the volume's own thread can close its device safely. Pings are counted, not timed, so a pause of the machine kills nothing. |
| A process that waits for the keeper | An unmount when the run is gone. After a kill, only its waiting reads are failed. | An unmount with the kill, or [250 ms after it](waiting-for-volumes.md) | A dying process writes its mapped pages back, as it would to a disk. |
| An unmount that nobody ordered | It ends nothing | It ends the run | It means that the last process has gone, and would race with the exit status for the run's ending. |
| Naming the sandbox | Descriptors that the guard holds | `/proc/PID/ns/mnt` | A killed sandbox's id could pass to another customer's before the keeper used it. |
| What a folder begins with | The sandbox's own root file system, before the runtime starts | The image store | It is already merged, and `RESOLVE_IN_ROOT` follows its links as the container would. |
| CPU | A cgroup beside the runs', with the weight of them all | The guard's rank, which it would inherit | Apps decide how much the keeper works. Beside the agent it would outrank their neighbours a hundred to one. |

In a real container, a volume that is open adds 10 ms to a start: 87 ms against 78 at the median of 60, from the order to the first connection. The mount itself, with its packet queue, takes
6/19 ms at p50/p99.

**A new keeper rehearses.** Its first volume took 980 ms to create and 89 ms to mount, against 340 and 7 for later ones. It now loads a volume that does not exist, and mounts it for a script, and the start-up
cache is made with the same run. The first then takes 257 and 7 ms.

## Memory

A volume's quota allows a tree of 67 MB, and 16 MB that wait for the bucket. To reserve that for each would admit a few dozen volumes, and without any bound one outage could end all of them with the heap.
So volumes share two pools, and each may grow while it holds less than is still free. A greedy one stops at half, the next at half of the rest, and a small one always finds room.
An equal share for each volume was rejected on paper: shares shrink as volumes come, while what was taken stays, so the sum has no fixed bound.

With 1, 15, 100 and 300 small databases the keeper has 59, 89, 125 and 220 MB of its own, and 70 MB more of the JVM's shared files. That is 0.46 MB for each further volume, as before.

## Updates in place

Each small update cuts an extent in three, and cleaning never joined them, so 27,693 updates of 8 bytes ended in lasting `ENOSPC` on a volume that was 75% free.
Cleaning now also rewrites the runs of extents that join the most for the fewest bytes (`Fragments`). Near the index's bound, writers wait for that.

The same work bounds the index of a large database, which a cold box reads whole. Beyond 262,144 extents, cleaning keeps their average length at 32 KiB. This is a file of 10 GiB with random updates
of 4 KiB, on the real tree and index but with no bucket, and with a cleaner that always catches up:

| | without joining, after 1.6 million | **with** |
|---|---|---|
| Extents | 1.85 million, and growing to 2.6 | 326,000 |
| Index; CPU to read it | 15 MB; 140 to 460 ms | 3.5 MB; 40 to 140 ms |
| Bytes put for each that is written | 1.2, before any cleaning of packs | 8.8 |
| Puts for each update, without heads | 0.006 | 0.056 |
| Stored over live bytes | | 1.75 |

A save costs one put in any case, so the price is in bytes. Below 1 GiB a database with pages of 4 KiB never pays it. The cleaner takes one step at a time, and lags behind a burst.
An index that is fetched in parts would cost no rewriting. But then a write could have to wait for a read, and every call on the tree would need a way to wait.
