# A cache disk that stalled in a read hung the keeper

**Found by** the author of the fix for [a stalled disk](stalled-disk-strands-an-app.md), whose test froze only writes.

**Cause.** A volume's thread read the cache itself, since a handover to another thread would cost every cached read two wakes. If that read never returned, the guard killed the keeper.
A thread that waits for a disk cannot die, and keeps `/dev/fuse` open, so the app's call never failed either.

**Fix.** The volume's thread reads only what the kernel has in memory (`RESOLVE_CACHED` and `RWF_NOWAIT`). Any other read goes to the threads that write the cache, and is given up after the same 5 s.
Volumes then read from the bucket until the disk answers, and no app is restarted.

**Rejected.** To have the guard abort the mounts of a keeper that it kills. That restarts every app with a volume, onto the same disk.

**Cost.** A read that needs the disk also pays two wakes and a copy. So does every cached read on a file system without `RWF_NOWAIT`. Neither was measured.

**Test.** `DiskCacheTest.norDoesOneThatStallsInARead`, in which a FIFO stands for the disk.
