# F53: a moment of `NoSuchBucket` halts the fleet

**Found by** an independent test of stores, which took a real MinIO's drive away for 2 s.

**How it showed.** MinIO answered 404 `NoSuchBucket` to everything for under a second, and then had every byte again. Nodes logged
"the roster is missing", halted the fleet, and served nothing until `recover`.

**Cause.** The client turned `NoSuchBucket` into a verdict on the object: missing for a get, an empty page for a listing, a lost race for
a put, and done for a delete. The listing that is meant to confirm a 404 therefore confirmed it.

**Fix.** `NoSuchBucket` is a failed call, of any kind. Only `init` and `recover` act on it, by making the bucket. A bucket that was really
deleted is an outage: leases lapse, and the log names the cause. Once it is made again, empty, `NoSuchKey` shows the damage as before.

Calling it `unavailable` was the first idea. A misspelt `--bucket` would then take 8 s to report, and a node would log nothing. So it is a
rejection that `mayPass`: a command gives up on it at once only if the bucket has never answered. S3's 307 and `ExpiredToken` also pass by
themselves, and three of them used to abort a command midway, so they got the same mark.

**Tests.** `S3BucketTest.aMissingBucketIsNoVerdictOnAnyObject`, `CommandDeadlineTest`, and
`StoreContract.aMissingBucketIsNotMistakenForAnEmptyOne` on three real stores. Three older tests asserted the faulty reading, and were replaced.

**Not explained.** With the fix, four runs of 15 drive blips each passed. Its control, which pauses MinIO for 2 s instead, passed 15 runs of 16. In the other, after the last pause, no request was
answered and no hostname had an owner for 35 s. Its logs were not kept, and it did not recur.

**Cost.** When a bucket is really deleted, boxes serve until their leases end, not until their next read. Nobody else can own their slots meanwhile.
