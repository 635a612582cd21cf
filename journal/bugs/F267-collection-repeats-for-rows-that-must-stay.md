# F267: an edge restarted every app every few minutes, for rows that it could not forget

**Found by** an independent test of the fixes for [F227](F227-addition-after-a-restore-hides-a-deletion.md) and [F252](F252-revived-apps-rows-are-not-collected.md), which cause it together.

**How it showed.** An app with 100,000 hostnames was deleted, and its slot was put back from before that, unnoticed. At each count the edge handed every slot over, and forgot nothing.

**Cause.** A collection keeps the rows of a deleted app whose state is still in a slot, but learnt of that state only as it handed the slots over. Its own commits then changed the catalog, so the edge began again.

**Fix.** The survey before a plan reads every slot anyway. It now notes such state, and no plan is made unless enough other rows can go.

**Tried.** Nothing else was built. Ignoring the collection's own commits would only have put the next round off until somebody added a hostname.

**Test.** `MixedBackupTest.aCollectionRestartsNoAppForRowsThatItMustKeep`, which fails without the fix.

**Cost.** Until `recover` is run on such a bucket, an edge reads every slot at each count that follows a change of hostnames.
