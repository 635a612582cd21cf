# F24: a damaged table makes the stand-in store deny its bucket

**Found by** an independent test of stores, which flipped one bit in a table file.

**How it showed.** The store started, and answered `NoSuchBucket` for 200 acknowledged objects.

**Cause.** A RocksDB cursor that meets a bad block just ends. The loop that loads the buckets never asked for its status. The one other cursor, for listings, did.

**Fix.** It asks, and the store refuses to start with RocksDB's reason.

**Test.** `DiskTest.aDamagedTableDoesNotHideTheBuckets`. The fix costs nothing.
