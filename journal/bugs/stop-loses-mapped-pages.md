# A stop lost stores into a volume's mapped file

**Found by** independent tests of volumes and of hosting (`stop-loses-mapped-pages`, `restart-tears-a-mapped-file`).

**How it showed.** An app exited at an idle sleep, and up to 15,040 of 24,576 mapped pages lost their stores. One that was killed after its stop timeout kept 1,539 of 10,240. A disk keeps all.

**Cause.** The guard cut the mount 250 ms after a kill, while the kernel was still writing the dying process's pages back. Every end of a run leads through a kill.

**Fix.** The mount stays until the run's cgroup is empty. After a kill the keeper fails only the reads that wait for the bucket, since a killed process could not use them. An early run that was never let out is still unmounted, since nothing of it is kept.

**Also tried.** Keeping the mount and failing nothing. A process that waited for a read in an outage could then not be killed, which an existing test showed.

**Cost.** A run's end takes as long as its pages do.

**Test.** `VolumeMountsIT.aKilledRunKeepsItsMountUntilItsMappedPagesAreWrittenBack`. Both scripts then lost no store.
