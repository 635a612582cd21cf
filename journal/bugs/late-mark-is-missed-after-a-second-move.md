# A forgotten save goes unnoticed if its app has moved twice

**Found by** a review of [the fix for marks that come late](heir-misses-a-known-save.md). It is open.

**How it shows.** The store forgets a volume's last save, and its box dies together with the edge that carried the reply. The heir opens the older files, and the app then moves again.
The first box returns and tells of the save, but the app goes on serving the older files. Without the second move it is refused as `state-lost`.

**Cause.** A late mark is compared only with the opening of the box that has the app then (`HeardMarks`). The first heir's opening and saves have raised the head's mark by that time, so nothing seems to have gone back.

**The fix that is left** is to keep in the head what recent openings found, and to say which generation made each mark. It was not tried.

**Test.** `ForgottenSaveTest.evenIfTheAppHasMovedOnFromThatHeir`, which is expected to fail.
