# A lazy file lost writes that were synced

**Found by** a review of what 0.7.0 assumes of other programs, and shown by an independent test (`lazy-example-loses-synced-writes`).

**How it showed.** The manual's example was `volume-lazy='*.log'`, and LevelDB names its write-ahead log `000003.log`. An app appended 100 records,
and synced each before it answered. After a power cut its heir had none.

**Cause.** The keeper declined `FSYNC`, so a sync changed nothing. Besides, every pattern matched folders too, so `*log` made all of `/var/www/blog` lazy.

**Fix.** On a volume with lazy files the keeper answers `FSYNC` and `FSYNCDIR`, and output then waits for all lazy changes so far. A write with `O_SYNC` or
`O_DSYNC` counts too: the kernel sends no `FSYNC` for it in direct I/O. A pattern covers a folder only if it ends in an exact name, a slash or `**`. The example names two folders.

**Cost.** On a volume with lazy files, a sync is one round trip to the keeper. Other volumes pay nothing. `/data/cache/*` no longer covers subfolders, so their writes hold output.

**Tests.** `GatesTest.lazyFilesHoldOutputOnceTheyAreSynced` and `TreeTest.globs`.
