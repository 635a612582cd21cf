# The cleaner made a whole volume unreadable

**Found by** an independent test of volumes (`cleaning-makes-an-unreadable-index`).

**How it showed.** With no fault, a volume's next box answered `state-lost`, and an export failed. It took a fragmented volume, and a file that was truncated and then preallocated with `FALLOC_FL_KEEP_SIZE` while the cleaner rewrote it.

**Cause.** The cleaner knows that a range is unchanged by its pack's handle. All zeros have one handle, so it took the new zeros for those that it had planned, and pointed them at its pack. They lay past the file's end, and the reader refuses an index with packed bytes there.

**Fix.** The cleaner stops at the file's end. Within the file, any zeros are the same bytes as the planned ones. The reader now opens an index that 0.7.0 left in this state: packed bytes past the end can only be such zeros, so it sets them aside again.
It records that as a change. Mending it only in memory would have been wrong, since the stored layer would go on naming a pack whose handle is given out again.

**Elsewhere.** The tree's fuzz test never reached the cleaning of fragments, which needs 262,144 extents. It now calls that directly, and uses every flag of `fallocate`, and nameless files.

**Cost.** One more pass over the files as an index is read.

**Tests.** In `FragmentsTest`, `aFileThatIsEmptiedAndSetAsideAgainWhileItIsCleanedCanBeReadBack` and `anIndexWithPackedZerosPastAFilesEndIsOpenedAndMended`.
