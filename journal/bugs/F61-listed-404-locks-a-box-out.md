# F61: a key that is listed but gives 404 locks a box out, and hangs `status`

**Found by** an independent test of stores, on SeaweedFS 4.18 with versioning turned on under a running fleet.

**How it showed.** After a beat was collected, the listing showed its version from before versioning, for good. The box could never rejoin, and `status` never returned.

**Causes.** A 404 is believed only if the listing agrees, and is otherwise tried again for ever. A command's deadline never saw that failure, and any answer to another call reset it.

**Fix.** A 404 is believed for a beat whose listed version is two minutes old. Wardens delete such beats anyway, and a lost beat is no damage. Other keys keep the strict rule, since a false 404 there
halts the fleet. SeaweedFS does not send `x-amz-delete-marker` with its 404, which would have been a cleaner proof.

A command also gives up when one call has failed ten times in a row over 30 s, throttles apart. Its count of rejections starts again at each answer, so three that are far apart do not end it.

That left a node which asks for a catalog page or snapshot just after it was deleted. After 10 s such a read looks at the head, and ends if the object is no longer named (`ReplaceableRead`). This part was
tested on a model of the store, and not on SeaweedFS.

**Tests.** `RetriedReadsTest.a404ForAListedKeyIsBelievedOnlyOfAnOldBeat`, `CommandDeadlineTest` and `ReplaceableReadTest`.

**Cost.** Wardens may read such a key again after each listing.

**Without the fix,** as an independent review ran it. In both tests of `ReplaceableReadTest` the node never gets past the deleted object.
