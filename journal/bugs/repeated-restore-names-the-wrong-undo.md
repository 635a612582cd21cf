# A repeated `restore --app` named the wrong snapshot as the volume from before

**Found by** reading the code, and then shown by a test.

**How it showed.** A restore was interrupted after it had replaced the volume. Its repeat said that its own `undo` snapshot had the volume from before, but that held the backup's files. Each repeat also took one of the eight places for `undo` snapshots, so the eighth dropped the only copy of the real files.

**Cause.** Every try made up its own id for the snapshot. Nothing stored said that two tries were one restore.

**Fix.** The write that stops the app puts a name for the restore into the app's log, and a repeat keeps that name. The snapshots' ids begin with it. The command names the first of them, unless that is of a volume which the restore itself had made. The repeats' snapshots take one another's place.
A try that got as far as to let the app run looks like a finished restore, and the app may have written since. So the next restore names both its own snapshot and that one's.

**Not chosen.** One id for all tries would make a repeat skip the replacement, even if it had another backup, or an import had come between. An id made of the app's version number would be used twice by an app that loses its record twice.

**Cost.** A few more reads for each restore. No stored field is new. A first try by 0.7.0 leaves no name, so its repeat still names its own snapshot.

**Test.** `RepeatedRestoreTest`.
