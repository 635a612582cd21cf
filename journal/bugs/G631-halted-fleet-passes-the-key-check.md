# G631: a halted fleet passes a restore's check of keys (open)

**Found by** an independent test of the fix for [G582](G582-rotation-spoils-earlier-backups.md). ad304d0d has it too; 0.6.0 was not run.

**How it showed.** An old key was dropped, and then the bucket lost its roster. `restore` of an earlier backup exited 0 under a box that still ran, and replaced secrets that opened. The app gave `app-failed`, in 2 runs of 2.

**Cause.** `NeededKeys` counts only the beats of running incarnations. A halted box has ended its own, though its beat still has its labels.

**Why it is open.** No fix was tried.

**Test.** `BackupTest.norIfThoseBoxesAreHalted` is expected to fail.
