# F34: a repeated deletion got a false 409

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** Two overlapping deletions of one app under a wildcard: one said that the app had been given a hostname.

**Cause.** The end of the first one's move wrote a tombstone again, and the second took any changed row for a new hostname.

**Fix.** A deletion finishes its app's moves before it purges. If rows have changed but are still the grants that it first read,
it purges again and goes on.

**Test.** `OverlappingChangesTest.aDeletionThatIsRepeatedMeanwhileSucceedsTwice`.

**Cost.** Overlapping deletions may hand the slot over once more.
