# G585: a box that stops drops what a container had yet to send

**Found by** an independent test of the clients and connectors, with the script `box-stop-drops-a-containers-data`. 0.6.0 has it too. **A stated limit since 0.7.0.**

**How it shows.** A container writes faster than its collector reads, and its box gets SIGTERM. The collector gets 753 of 974 events, and then an orderly end. After `apps restart` it gets all.

**Cause.** What does not fit the uplink's socket, about 6 MB there, waits in slirp4netns and in the container's closed socket. The uplink is frozen as the box gives up its lease, and killed as the guard ends.

**What was tried.** In dfa59bdb, a guard whose filter was lifted thawed the uplink, and let it send for one `--stop-timeout`.

| collector | without it | with it |
|---|---|---|
| 60 events a second | 657 of 974 | 861 of 984 |
| 10 a second | not run | 481 of 976 |

It also thawed an incarnation that was over, which nothing else does.

**Why it stays.** Bytes that a peer has not taken can only be delivered after the successor has acted, which is [G441](G441-late-write-after-a-planned-move.md), awaited without bound, or dropped.
Nobody confirmed them, so they are dropped. With [the kernel's routing](../routing-containers.md) the box waits one stop timeout from the run's end, logs the count, and resets the peer, who no longer takes a part for the whole.
The same now holds for a restart or a move, and for plain processes, which brings [G560](G560-stop-drops-flowing-data.md) back for those. A sleep drops nothing.

**Test.** `LateWritesIT.aBoxThatStopsWaitsForASlowReaderWithinTheStopTimeout` and `afterThatTheReaderGetsAResetAndTheLogSaysWhatWasDropped`. They replace an expected failure, which demanded the data without bound.
