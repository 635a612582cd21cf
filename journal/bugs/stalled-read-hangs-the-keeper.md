# A cache disk that stalls in a read hangs the keeper

**Open.** `DiskCacheTest.norDoesOneThatStallsInARead` shows that the read waits, and is expected to fail. It is what is left of [a stalled disk](stalled-disk-strands-an-app.md), whose test froze only writes.

**Cause.** A volume's thread reads the cache itself, since a handover to another thread would cost every cached read two wakes. If that read never returns, the guard kills the keeper.
A thread that waits for a disk cannot die, and keeps `/dev/fuse` open, so the app's call never fails either.

**What would fix it.** The guard could abort the mounts through `/sys/fs/fuse/connections` when it kills a keeper. That was not built.
