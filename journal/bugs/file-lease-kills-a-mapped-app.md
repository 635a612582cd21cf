# A write lease on a mapped file kills the app

**Open.** `MappedStoresTest.aWriteLeaseOnTheFileDoesNoHarm` shows it, and is expected to fail. An independent test of the changes to volumes found it. 0.7.0 did not have it.

**How it shows.** An app maps a file for writing and takes a write lease on it with `F_SETLEASE`, as Samba's kernel oplocks do. Its next reply fails, and the run ends. Nothing that was confirmed is lost.

**Cause.** To have [mapped stores](../mapped-stores.md) written back, the keeper opens the file. That breaks the lease: the app gets `SIGIO`, and the open fails with `EAGAIN`. The keeper then ends the volume, since it may confirm nothing without those stores.

**What would fix it.** Neither way was built. An open that waits for the lease still sends the signal, which kills an app that does not handle it.
A filter on system calls could refuse write leases, as some network file systems do, but it cannot tell a volume's files from the container's others.
