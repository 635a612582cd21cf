# F228: an empty maintenance page halted the fleet, and an object of HTML passed for an outage

**Found by** a reading of the fix of [F190](F190-maintenance-page-halts-the-fleet.md), and then shown on real processes with nginx.

| how it showed | cause | fix |
|---|---|---|
| nginx showed an empty file for 3 s. Every hostname was dark until `recover`. | A reply with no body was never a page, so that a put's would pass. | It is one if nothing in it is S3's, or if it is HTML with the tag of an empty file. |
| A dead box's beat was overwritten with HTML: its hostnames stayed dark. So was the roster: `recover` gave up after 30 s. | HTML was always a page. | If it may be from S3, a listing decides: with that tag under that key, it is the object, and so corrupt. |
| To a put with `If-Match`, nginx answered 412 for its page. | Every 412 was believed. By reading, a write that landed as the store died, and was then overwritten, would be taken for one that never did. | A 412 in HTML, with neither S3's request id nor its error code, is no verdict. |

Not every empty reply in HTML is a page: a store that is built on a web framework may give that type to a put's.
A page that is not HTML and is served from another S3 bucket still passes.

**Tests.** `S3BucketTest.norIsAnEmptyPageOrAFrontsOwnRefusal` and the two after it. The three cases on real processes pass.

**Cost.** A listing for each get that is answered with HTML from a bucket, within the same 9.5 s.
