# F125: a deleted app's local files pass to the next app of its name

**Found by** reading, and shown on real processes while F18 was fixed. **Open.**

**Cause.** A user id belongs to an app's *name*. `apps delete` purges the state in the bucket, and no box that once ran the app hears of it.

**Considered.** The slot remembers its last 32 purges, so the id could belong to the name and the version of its last deletion. That misses a name that comes back in another slot after a collection, and changes the user of
living apps at the upgrade. **The fix left to try** is a number for each life of an app, kept with its state, which needs a new bucket format.

**Test.** `open-bugs/F125-files-of-a-deleted-app-pass-to-its-successor.cjs`, expected to fail.
