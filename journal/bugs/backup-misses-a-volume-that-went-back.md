# Commands took a volume that had gone back for a sound one

**Found by** an independent test of the operator's tools (`backup-misses-a-volume-that-went-back`, `restore-of-a-volume-that-went-back-leaves-it-lost`).

**How it showed.** A volume bucket was put back from a copy, with a head at save 2 while the owner's beat told of save 22. `backup` and `volumes export` exited 0 with the old files. `restore --app`, `volumes import` and `volumes restore` edited that head and exited 0, and the box then refused the app for good.

**Cause.** Boxes judge a head by the marks in beats too. Commands judged it by the app's record alone, which is up to ten minutes old.

**Fix.** Each command raises the record's mark to what the owner's beat states, before it reads the head (`StatedMarks`). A backup takes the marks of all members' beats, and keeps them in its records. So it names the volume as lost, an export asks for `--even-if-older`, and an import or a restore of the app makes a new volume.

**What is left.** Saves that no stored beat tells of yet are known only to the box and the edges. That is [the limit on forgotten saves](../../docs/limits.md#a-commit-or-a-volumes-save-is-forgotten).

**Cost.** One read of a beat for each time that a command reads an app with a volume. A backup read the beats already.

**Test.** `HeadThatWentBackTest`.
