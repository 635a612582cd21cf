# G592: a backup's folder stayed open to others

**Found by** reading the code, and then shown on real processes.

**How it showed.** After a backup into an empty folder with mode 755, anybody could read the manifest, which has the fleet's settings. The apps' state was in a private folder beneath it.

**Cause.** Only a folder that `backup` made got a private mode.

**Fix.** An existing one gets it too, once it is found empty.

**Cost.** An existing folder whose mode cannot be changed, such as another user's, is refused. A new one beneath it works.

**Test.** `FolderArchiveTest`.
