# A failed deploy filled the volume, or spoilt the next deploy

**Found by** independent tests of volumes and of clients (`failed-deploy-fills-the-volume` in both, and `failed-deploy-spoils-the-next`).

**How it showed.** A deploy brought a folder that did not fit the quota. It failed, and the old version got `ENOSPC` from then on. In the other case a broken image filled a new folder, and the mended image found the broken one's files there.

**Cause.** All that a trial copied or wrote was saved like any other write, and nothing took it back.

**Fix.** Such writes are provisional until something first leaves the run, and the next opening takes them back. [The design](../provisional-writes.md) has the details.

**Cost.** A trial's first output waits for one put, even if it has written nothing. A failure costs a last save, an edit and an opening before the old version returns. It needs format 5.

**Test.** `CheckpointTest`, `ProvisionalMountTest`, `ProvisionalRunTest` and `VolumeFoldersIT`.
