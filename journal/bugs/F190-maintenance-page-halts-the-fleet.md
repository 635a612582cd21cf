# F190: a balancer's maintenance page halted the fleet

**Found by** an independent test of the core, with nginx before the store.

**How it showed.** The store restarted in under 2 s, and nginx showed a static page with status 200 meanwhile. Every hostname then got 503 until `recover`, in 2 of 2 runs, and `status` called the roster corrupt.

**Cause.** A static file has `ETag`, `Date` and `Last-Modified`, which was all that the client asked of an object. By reading, a front that ignores conditions would have confirmed a put in the same way.

**Fix.** `Reply.isPage`: a 200 with a body and a tag is no verdict if it is HTML, or has neither S3's request id nor its form of tag. It counts as an outage.

| option | why not |
|---|---|
| Confirm an unreadable object by a listing, as a 404 is | Each reader decodes for itself, and it does nothing for a put. |
| Demand `x-amz-request-id` | Proxies can hide it, and not every store need send it. |
| Demand that the tag is the body's MD5 | It is not, under KMS. |

A page that is not HTML and is served from another S3 bucket still passes. [F228](F228-empty-page-and-html-object.md) mends two other gaps.

**Test.** `S3BucketTest.aFrontsPageIsNeitherAnObjectNorAWriteThatLanded`. The first case and its control pass.

**Cost.** A few header look-ups for each reply. Not timed.
