# Reads that waited for the bucket held up all others

**Found by** an independent test of volumes (`cold-reads-block-a-ride`).

**How it showed.** During an outage, 40 GETs asked for files that the box had not cached. GETs for files that it held then got no answer in 20 s.

**Cause.** Each cached read takes one of the mount's places for background requests, and there were 32. At 64 waiting reads, the keeper also stopped taking any call.

**Fix.** The mount has 1,024 such places. Beyond 64 waiting reads, the keeper keeps only the request, and goes on serving. So memory is bounded as before.

**Cost.** Up to 1,024 write-backs of a mapping can now queue before an app's call, where 32 could. An app with over a thousand waiting reads still holds up its own other reads.

**Test.** `FaultsTest.manyReadsThatWaitForTheBucketHoldUpNoOtherRead`.
