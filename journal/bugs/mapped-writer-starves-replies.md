# A program that rewrites a mapped file made replies fail on a slow link

An independent test of the changes to volumes found it, with `mapped-writer-starves-replies`. 0.7.0 did not have it, since its replies did not wait for [mapped stores](../mapped-stores.md).

**How it showed.** On 100 Mbit/s, a thread rewrote a mapping of 600 MB. Of 20 GETs, 6 got 503.

**Cause.** A reply waits for up to two write-backs, and two things made those long. The kernel let the mount have a hundredth of the machine's dirty pages, which was 115 MB there.
And `fsync` waits for pages in the order of their offsets, also for those that were changed after it began. Samples of the thread's stack showed one `fsync` following the writer for over 20 s.

**Fix.** `DirtyPages` sets `max_bytes` of the mount's own backing device to 32 MiB. Once a write-back has lasted a second, it sets 0 until that has ended, so that new stores wait.

| | GETs that failed, of 20 | slowest |
|---|---|---|
| Before | 6, and 6 | 20 s |
| The limit alone | 2, and 5 | 20 s |
| Both parts | 0 | 9.4 s |
| Both parts, with stores at random offsets | 0 | 6.9 s |

**Not built.** Syncing ranges from the end of the file backwards would wait once for each range when stores are scattered.

**Cost.** In one pair of runs on a fast link and a busy machine, storing 400 MiB took 4.6 and 4.9 s, against 5.0 and 4.7 s before. Storing into 30,000 random pages took 3.2 s, against 2.8 s.
A box that cannot write to `/sys` keeps the kernel's limit, and so this bug.

**Tests.** In `MappedStoresTest`, `theKernelKeepsOnlyAFewSecondsOfThem` and `newStoresWaitForASlowWriteBackAndNoLonger`.
