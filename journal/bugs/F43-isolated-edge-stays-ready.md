# F43: an edge that reached nothing stayed ready

**Found by.** An independent test of witnesses.

**How it showed.** An edge lost the bucket and every box. It went on giving 200 on `/readyz`, and 404 for a hostname that had been added.

**Cause.** It told its own trouble from an outage by the boxes' word, and took no word for an outage. Its report of unreachable boxes needs the bucket too.

**Fix.** With no read and no word for 15 s it turns unready, and says `stale-catalog` for a name that it does not know. In a real outage boxes still answer, so edges stay ready.

**Test.** `anEdgeThatHearsNoBoxEitherTurnsUnreadyUntilItDoes` in `EdgeWithoutBucketTest`.

**Cost.** None: such an edge can serve nothing.

## An edge that was cut off with some boxes

That fix left a gap. Such an edge heard from its boxes that the bucket was away, and took that for an outage of the whole bucket. An edge that woke from a pause also gave 404 until its first read.

**Cause.** The 404 rested on an inference: nobody can add a hostname while the boxes have no bucket. No box can know that.

**Fix.** A 404 needs a read of the catalog that began in the last 3 s (`CatalogFollower.isFresh`), and so does that of `/v1/ask`. Readiness stays an inference, since turning unready on losing only the
bucket would remove every edge in an outage. It takes the word of over half of the boxes. An edge that is cut off with more than that stays ready, and refuses the names that it does not know.

**Tests.** `anEdgeThatIsCutOffWithSomeBoxesCallsNoNameUnknownAndIsReadyOnlyWithMostOfThem` and `anEdgeThatWakesFromAPauseCallsNoNameUnknownBeforeItHasRead`. On real processes, with one of two boxes, the edge was unready after 16 s.

**Cost.** In any outage of over 3 s, an unknown hostname gets 503 and not 404. If half of the boxes die in an outage, every edge is unready until it ends.
