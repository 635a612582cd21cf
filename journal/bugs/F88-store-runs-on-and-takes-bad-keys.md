# F88: the stand-in store outlives a failed sync, and stores keys that it should refuse

**Found by** an independent test of stores, with `strace` failing every sync, and with odd keys.

**How it showed.** After a failed CreateBucket the store ran on. The keys `a/` and `a\u0085` got 200.

**Causes.** Buckets were written past the committer, which is what stops the store. The pattern for keys knew only ASCII's control characters, and no empty last segment.

**Fix.** The committer writes buckets too, and the pattern covers both. The conditions `x-amz-if-match-size` and `x-amz-if-match-last-modified-time`, which
were ignored, get 501 like the other unsupported ones.

**Tests.** `DiskTest.aBucketThatCannotBeSavedStopsTheStore`, and the bad keys in `WireTest`.

**Cost.** An object that another program stored under such a key stays in the data, but can no longer be addressed. Lamplighter writes no such key.
