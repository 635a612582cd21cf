# F97: a box is sealed when a gateway drops its idle connections

**Found by** an independent test of operations.

**How it showed.** After a burst of commits a box had 120 idle connections. A proxy then dropped them all without a reset. New ones worked at once, but the box's lease lapsed.

**Cause.** Each copy of the stalled beat took the next dead connection. The pool was emptied only by a call's timeout, 9.5 s later.

**Fix.** When a call has stalled for 0.4 s, every connection that has not answered since that call was sent is closed. That made the rule at the timeout needless.

**Test.** `S3BucketTest.theCopyOfAStalledCallTakesNoConnectionThatWasIdleBesideIt`.

**Cost.** After any stall, the next burst opens its connections again. Not measured.
