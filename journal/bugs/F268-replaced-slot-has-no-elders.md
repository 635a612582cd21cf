# F268: a slot that `recover` replaced passed a deleted app's user on

**Found by** an independent test of the fix of [F255](F255-user-passes-on-after-an-emptied-bucket.md).

**How it showed.** As there, but the successor's slot was lost before it first woke on that machine. After `recover` it got the former app's user, and read its private file.

**Cause.** The replacement had no list of elders, which means that no collection has run.

**Fix.** If the catalog shows a collection, the replacement gets an empty list, as a slot does that is opened after one.

**Test.** `EldersTest.aSlotThatARecoveryReplacesHasNoEldersOnceACollectionHasRun`, seen to fail without the fix.

**Cost.** A living app of such a slot gets a new user on a machine that last ran it under 0.4.0, or before the bucket was emptied. Nothing is left to tell it from a successor.
