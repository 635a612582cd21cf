# A stale tag matches again after `recover` from an old disk

**Found by** a review of [the same fix for restores](stale-tag-matches-after-a-restore.md). It is open.

**How it shows.** The store comes back with an old disk, and `recover` runs. An app's next change gets the tag of a change that the disk forgot. So `--if-match` with that tag overwrites a definition that its caller has never read.

**Cause.** The tag is the app's id and its count of changes, and the count went back with the disk. A restore lifts the count (`FreshTags`), and `recover` does not.

**The fix that is left** is for `recover` to lift it too, which means rewriting the state of every defined app. It was not tried.

**Test.** `noTagThatAnOldDiskForgotMatchesAgain` in the operator's `KnownGapsTest`, which is expected to fail.
