# A write lease on a mapped file killed the app

**Found by** an independent test of the changes to volumes. 0.7.0 did not have it.

**How it showed.** An app mapped a file for writing and took a write lease on it with `F_SETLEASE`, as Samba's kernel oplocks do. Its next reply failed, and the run ended. Nothing that was confirmed was lost.

**Cause.** To have [mapped stores](../mapped-stores.md) written back, the keeper opens the file. That broke the lease: the app got `SIGIO`, and the open failed with `EAGAIN`. The keeper then ended the volume, since it may confirm nothing without those stores.

**Fix.** A container with a volume is refused write leases, with `EAGAIN`. Linux gives that answer whenever somebody else has the file open, so every caller must cope with it. Read leases work as before.

**Rejected.** An open that waits for the lease still sends the signal, which kills an app that does not handle it. To keep each mapped file open would not help an app that takes its lease first.

**Cost.** The filter cannot tell a volume's files from the container's others, so those get no write lease either.

**Test.** `VolumeMountsIT.aWriteLeaseIsRefusedSoThatAWriteBackCannotKillItsHolder`. It replaces a test of the keeper alone, which has no filter.
