# F113: the SQLite example never starts under a long app name

**Found by** an independent test of clients, after reading had suggested it.

**How it showed.** Every request got 503 `app-failed`.

**Cause.** Its cache was the folder `BOX@APP`, which can pass the 255 bytes of a file's name.

**Fix.** The folder has a hash of the app's name.

**Test.** `SqliteExampleIT.anAppWithTheLongestNameStarts`.

**Cost.** Caches of the earlier form are left behind, and can be deleted.
