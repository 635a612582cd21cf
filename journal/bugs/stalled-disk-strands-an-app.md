# A stalled cache disk left an app dark

**Found by** an independent test of the core (`stalled-disk-strands-an-app`).

**How it showed.** The disk under a box's volume cache was frozen. An app that wrote to its volume stayed dark for as long as that lasted, and could not be drained.

**Cause.** The volume's thread wrote the cache itself. The guard took it for a hung keeper and killed it, but a thread that waits for a disk cannot die, and it kept `/dev/fuse` open.

**Fix.** Other threads write and delete the cache's files (`Disk`). A volume waits for one for at most 5 s. Then all volumes do without the cache, for reads too, until the disk answers.

**Cost.** One handover between threads for each object that is cached or deleted.

The script's write was then answered after 5.2 s. [A stalled read](stalled-read-hangs-the-keeper.md) was fixed later.

**Test.** `DiskCacheTest.aDiskThatStallsHoldsUpNoVolumeAndDeletesFollowLater`.
