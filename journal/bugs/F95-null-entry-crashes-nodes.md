# F95: a null entry in `edges` crashes an edge

**Found by** an independent stress test.

**How it showed.** With `"edges":[null,…]` in the directory, a starting edge exited with a `NullPointerException`.

**Cause.** The decoder let nulls into lists and maps. Every stored object and link message had the same hole.

**Fix.** One setting in `Json` refuses them, so such an object counts as corrupt. A corrupt directory is taken as empty, and edges write it anew.

**Test.** `EdgeDirectoryTest.aDirectoryWithANullEntryIsCorruptAndIsWrittenAnew`.

**Cost.** None.
