# F43: an edge that reached nothing stayed ready

**Found by.** An independent test of witnesses.

**How it showed.** An edge lost the bucket and every box. It went on giving 200 on `/readyz`, and 404 for a hostname that had been added.

**Cause.** It told its own trouble from an outage by the boxes' word, and took no word for an outage. Its report of unreachable boxes needs the bucket too.

**Fix.** With no read and no word for 15 s it turns unready, and says `stale-catalog` for a name that it does not know. In a real outage boxes still answer, so edges stay ready.

**Test.** `anEdgeThatHearsNoBoxEitherTurnsUnreadyUntilItDoes` in `EdgeWithoutBucketTest`.

**Cost.** None: such an edge can serve nothing.

**What is left.** An edge that is cut off together with some boxes hears from them that the bucket is away, and takes that for an outage of the whole bucket.

**What is open** is shown by `open-bugs/F43-isolated-edge-stays-ready.cjs`, which is expected to fail.
