# F191: the SQLite example never started over a cache file that could not be read

**Found by** an independent test of the example.

**How it showed.** One cached chunk gave EIO. Every request got 503 `app-failed` on that box, though the bucket had each chunk. The example's README says that a bad block costs a download.

**Cause.** The cache checked a file's bytes, and let a failure to read them out as if it were the bucket's. Writing a chunk to a full disk, and removing a stale one, had the same mistake.

**Fix.** No failure on a cached file is an error. A chunk that was downloaded replaces its file, so that it does not go back on the bad block.

**Test.** `SqliteExampleIT.cachedFilesThatCanBeNeitherReadNorReplacedCostOnlyADownload`, seen to fail without the fix.

**Cost.** A box whose disk is failing downloads whole databases at each start, and says nothing of it but `downloaded_at_start`.
