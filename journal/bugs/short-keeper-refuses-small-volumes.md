# A keeper that was short of memory refused even small volumes

**Found by** an independent test of volumes (`short-keeper-refuses-small-volumes` and `sleeping-volumes-starve-the-awake`).

**How it showed.** A volume of one byte got `ENOSPC` for an overwrite. Once a failover had brought two large volumes together. Once nothing had failed: a large volume and 110 tiny ones slept.

**Cause.** All trees shared one pool, in which each may grow to half of what is free. A load may take all that is free, and sleeping volumes counted like the others, while their bound took no notice of the heap.

**Fix.** A volume of under 2 MiB may overdraw the pool, by a sixteenth of the heap for all such together. Sleeping volumes have a pool of their own, of a fourteenth. The keeper states its size, and the agent closes those that have slept longest to stay within it.

| option | why not |
|---|---|
| The keeper closes a sleeping volume when it is short | An order to mount it may be on its way, and that start would fail. |
| The keeper asks the agent to close some, and calls wait meanwhile | One more wait that can be lost, for a few more open volumes. |

**Cost.** The pools now add up to 59% of the heap, and not 46%. A box of 1 GiB keeps about 36 sleeping volumes open in place of 128, so more wakes there read their volume again. At 3.5 GiB it is still about 125.

**Tests.** `sleepingVolumesTakeNothingFromThoseThatAreAwake` and `aVolumeThatGrewUntilItWasRefusedCanBeOpenedAgainAndLeavesRoomForSmallOnes` in the keeper's `LimitsTest`, and `VolumeTest.andFewerIfTheKeeperHasLittleMemory`.
