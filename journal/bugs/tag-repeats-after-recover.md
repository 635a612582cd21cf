# A stale tag matched again after `recover` from an old disk (fixed)

**Found by** a review of [the same fix for restores](stale-tag-matches-after-a-restore.md).

**How it showed.** The store comes back with an old disk, and `recover` runs. An app's next change got the tag of a change that the disk forgot. So `--if-match` with that tag overwrote a definition that its caller had never read.

**Cause.** The tag is the app's id and its count of changes, and the count went back with the disk. A restore lifts the count (`FreshTags`), and `recover` did not.

**Fix.** An app's first change after a recovery lifts its count to the version at which the catalog was rebuilt, in the same write. That number is at least the store's clock in milliseconds.
Until then the app has the tag that the old disk's definition always had, which is right. This needs format 4.

**Not built.** For `recover` to lift every count. It would rewrite each page of state while the fleet is dark.

**Cost.** No request. Tags are longer after a recovery.

**Tests.** `UnfinishedChangesTest.noTagThatAnOldDiskForgotMatchesAgain` and `norAfterASuspension`.
