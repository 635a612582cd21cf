# U5: an unsafe MinIO passes `doctor`

**Found by** reading MinIO's history for [F22](F22-minio-skips-a-condition.md), and its issue 21603. No such build was run.

**How it shows.** Releases of September and October 2025 refuse `If-Match` on a missing key, and so pass every test. They still skip a condition when
their own read fails, so a late write can replace confirmed commits.

**Cause.** No request can make the store's read fail, and MinIO does not tell an S3 client its release.

**No client can avoid the loss.** The late write comes from a box that may be dead, and the store applies it whatever it says. Only a layout that never writes a key twice would survive that, and claims
would still need a condition. A client can only notice afterwards, as it does any binding that went back.

**Fix.** `doctor`, the commands that put a cluster into a bucket, and each box and edge as it starts, refuse MinIO. It is known by its `Server` header or, since nginx replaces that, by the form of its two
request ids. Both come with a put that is made anyway. The last release that we know of, 2025-10-15, is older than the fix of 2025-10-22. A store that calls itself AIStor is judged by the tests alone.

| not chosen | why |
|---|---|
| A warning, or sparing nodes, as the first fix did | A fleet that already ran there stayed unsafe. |
| Drawing one of MinIO's own error codes, with `..` in a listing | It would also pass a proxy that strips S3's ids. But every start would then depend on how other stores and firewalls take that request. |

**Cost.** A fleet on MinIO must move before it upgrades. A build from source that has the fix is refused too, and so is a fork that keeps the ids.

**Tests.** `DoctorTest.minioIsRefusedThoughItPassesEveryTest` and `andNoNodeStartsOnIt`, `HttpBucketTest.minioIsKnownBehindAProxyThatHidesItsName`, and `MinioIT`, which also passed with the name ignored.

**Still open.** A proxy that also strips the ids hides it. Since 0.7.0, `doctor` and the commands that make a cluster warn of a store that shows neither an id nor a known name. Asking would have stopped scripts on sound stores behind proxies. `HttpBucketTest.andBehindOneThatHidesItsIdsToo` is expected to fail.
