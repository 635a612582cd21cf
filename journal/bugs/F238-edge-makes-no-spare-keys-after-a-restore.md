# F238: an edge that had outlived a restore made no spare keys, and the next backup lost hostnames

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored and recovered with the edge left running, and 100 lost apps were added again through its API. A later backup overlapped an import. After its restore all 100 were gone, though
they had been confirmed before the copy began.

**Cause.** A writer remembers which keys under `catalog/spare/` exist ([F114](F114-recover-discards-pages-of-a-live-backup.md)). An edge's lives for as long as the edge, and the restore had taken those keys away.

**Fix.** It forgets them whenever the head names another recovery. Its other memories are safe: a recovery lifts every slot above what it has noted as raised, and it reads the head's copy again for each commit.

**Test.** `MixedBackupTest.andThoughTheirWriterHasOutlivedARestoreThatTookItsSpareKeys`, seen to fail without the fix.

**Cost.** One listing for each writer after a recovery.
