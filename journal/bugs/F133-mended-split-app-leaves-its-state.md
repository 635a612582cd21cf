# F133: a mended split app left its second state for a new customer

**Found by** an independent test of the operator's tools.

**How it showed.** An app that 0.4.0 had [split](F1-addition-during-a-move-splits-the-app.md) was mended as the manual says, and later deleted. After a collection and a `recover`, a new app of that name started with the former one's count of 7.

**Cause.** `apps delete` purges the slots that the app's rows name. Three things dropped the last row that named the second slot: adding its hostname again, a collection, and `recover`.

**Fix.** A row that leaves a slot leaves a tombstone there, `-slot-N`, in an addition and in a recovery. A collection keeps an app's tombstones in a slot where it has no hostname.

**Tried and weighed.** Purging at the mending would destroy confirmed state that nobody has asked to delete. Having every deletion search all slots costs 8,192 reads each time.

**Test.** `HarmedCatalogTest.andSoDoesDeletingItOnceItIsMended`.

**Cost.** One row for each such slot, until the app is deleted.

**Without the fix,** as an independent review ran it. Three rows find the second state still stored. The fourth fails earlier, on a hostname that is missing.
