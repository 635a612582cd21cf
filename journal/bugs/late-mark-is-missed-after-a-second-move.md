# A forgotten save went unnoticed if its app had moved twice (fixed)

**Found by** a review of [the fix for marks that come late](heir-misses-a-known-save.md).

**How it showed.** The store forgets a volume's last save, and its box dies together with the edge that carried the reply. The heir opens the older files, and the app then moves again.
The first box returns and tells of the save, but the app went on serving the older files. Without the second move it was refused as `state-lost`.

**Cause.** A late mark was compared only with the opening of the box that had the app then (`HeardMarks`). The first heir's opening and saves had raised the head's mark by that time, so nothing seemed to have gone back.

**Fix.** From format 5 on, each head names the last 16 incarnations to have opened it, with the mark that each found (`Lineage`). A late mark comes with the incarnation that made it. If the head says that another
made that mark, the app is refused. [The design](../forgotten-saves.md#marks-that-come-late) has the options.

**Cost.** No request. A head grows by 5 to 8 bytes for each of those owners, and 0.7.0 cannot read it.

**What is left** belongs to [the limit](forgotten-save.md). Marks are told to the holder of the slot that the app had when it made them. So they miss an app that has since gone to another slot, or has had over 16 owners.

**Tests.** `ForgottenSaveTest.evenIfTheAppHasMovedOnFromThatHeir`, and `HeardMarksTest` from `aLateMarkIsComparedWithWhatItsMakersHeirFound` on.
