# The import of an empty folder wiped the volume

**Found by** an independent test of the operator's tools (`import-of-an-empty-folder-wipes-the-volume`).

**How it showed.** `tar -C EMPTY -c .` passed without `--allow-empty`.

**Cause.** The check counted `./`, which is then skipped.

**Fix.** An archive is empty if it places nothing.

**Tests.** `ArchiveIT.aBadArchiveIsRefused`.
