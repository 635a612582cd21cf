# G631: a halted fleet passes a restore's check of keys

**Found by** an independent test of the fix for [G582](G582-rotation-spoils-earlier-backups.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** An old key was dropped, and then the bucket lost its roster. `restore` of an earlier backup exited 0 under a box that still ran, and replaced secrets that opened. The app gave `app-failed`, in 2 runs of 2.

**Cause.** `NeededKeys` counts only the beats of running incarnations. A halted box has ended its own, though its beat still has its labels.

**Fix.** While the roster is halted or unreadable, every beat counts. A halted box writes no beats, so the bucket cannot tell one that waits from one that has been stopped, or given the key, since.
So the way out for a lost key, which was to stop the boxes, is now the operator's word: `--skip-key-check`.

**Test.** `BackupTest.norIfThoseBoxesAreHalted`.
