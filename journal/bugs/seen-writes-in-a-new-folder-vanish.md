# Writes that were seen vanished with their new folder

**Found by** an independent test of provisional writes (`seen-writes-in-a-new-folder-vanish`).

**How it showed.** A version brought `/new`, moved its database there, made a commit and failed. Its writes stayed, but the version that ran in its place had no `/new`, and neither had an export. That was so for a set and for a deploy. It came with [provisional folders](fallback-runs-without-its-folder.md), and was never released for a set.

**Cause.** The head said that the writes stay, and nothing said so of the folders.

**Fix.** Before the box asks for the save that confirms such a run's writes, it stores `FoldersStay` in the app's record. The versions that could run instead then have those folders as `keptFolders`, which later versions inherit until `volume` is given again. So whenever the box dies, no write has stayed without its folder. Before format 5 that cannot be stored, and a failed deploy's new folders go, as in 0.7.0.

**Also considered.** Giving every fallback the folders of both versions. A version with a folder that cannot be mounted would then have no fallback again. Adding them to the `volume` key would change a version's keys, which never change.

**Cost.** The first output of a version that brings a folder waits for a write of the binding, and then for its save.

**Test.** `ProvisionalRunTest.noWriteStaysBeforeItsFolderDoes`, and in `VolumeKeysTest` `aFallbackHasTheFoldersInWhichWritesStay` and the two after it.
