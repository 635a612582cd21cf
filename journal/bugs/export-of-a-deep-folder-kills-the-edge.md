# One export of a deep folder ran the edge out of heap

**Found by** an independent test of a greedy customer.

**How it showed.** An app made 20,000 empty files in a folder 400 long names deep, which takes no byte of its quota. One export through the API ended the edge with `OutOfMemoryError`, and a neighbour lost 30 requests.

**Cause.** The export listed every member with its whole path, so it needed files times path, which was 2 GB. The edge's check of its memory reckons with the index alone.

**Fix.** A member knows its parent and its own name, and its path is built only as it is written. A path of over 500,000 bytes is refused with 422 before the download begins. One path could otherwise have hundreds of megabytes, and an import reads no header of over 1 MiB, which must hold a hard link's two paths.

**The same mistake elsewhere.**

| where | what it kept | now |
|---|---|---|
| The keeper, as it fills a folder from the image | The whole path of each name that was still to be copied, of up to 4 KiB, and any number of them | The names alone, and no more than the quota's files |
| An import | Up to 4 million parts of a sparse file, about 150 MB, from a map of 16 MB | As many as fit a tenth of the heap |
| Backups | They copy objects, and build no path | |

**Cost.** A volume with a path of over 500,000 bytes cannot be exported until its app moves that folder. Backups and snapshots still take it. An edge with a heap of 768 MiB imports no file of over 2 million parts.

**Tests.** In `ArchiveIT`, `manyFilesInADeepFolderNeedLittleMemory`, `aPathThatNoImportCouldAlwaysReadIsRefused` and `aSparseFilesMapCannotFillTheHeap`, and `SeedingMemoryTest`. Each runs in a process with a small heap.
