# G585: a box that stops drops what a container had yet to send

**Found by** an independent test of the clients and connectors, with the script `box-stop-drops-a-containers-data`. 0.6.0 has it too. **Not fixed: the one try was undone.**

**How it shows.** A container writes faster than its collector reads, and its box gets SIGTERM. The collector gets 753 of 974 events, and then an orderly end. After `apps restart` it gets all.

**Cause.** What does not fit the uplink's socket, about 6 MB there, waits in slirp4netns and in the container's closed socket. The uplink is frozen as the box gives up its lease, and killed as the guard ends.

**What was tried.** In dfa59bdb, a guard whose filter was lifted thawed the uplink, and let it send for one `--stop-timeout`.

| collector | without it | with it |
|---|---|---|
| 60 events a second | 657 of 974 | 861 of 984 |
| 10 a second | not run | 481 of 976 |

It also thawed an incarnation that was over, which nothing else does.

**Left to try.** Any fixed wait loses a slower peer's data, and holds up the box's restart, since the unit waits for the guard. The uplink would have to outlive its guard until its connections end.
Today the dead man's switch and the box's next agent both kill it. That was not built, for lack of time.

**Test.** `LateWritesIT.aContainersDataReachesASlowReaderThoughItsBoxStops`, expected to fail. With `apps restart` in place of its SIGTERM, the data arrives.
