# BusyBox's tar cannot unpack an export whose holes exceed the quota

**Found by** an independent test of volumes, as part of [a worse bug](sparse-files-overwrite-each-other-in-an-export.md).

**How it showed.** BusyBox's tar stopped with an error at the first file with holes. GNU tar, bsdtar and Python unpacked the same export.

**Cause.** The file had GNU's sparse header. BusyBox knows no sparse format, so it needs every zero.

**Fix.** An export has zeros in place of holes whenever the volume, so filled, would still fit its quota. Such a file has a pax comment, which other tars ignore. An import makes a hole of each 4 KiB of zeros in it.

**What is left.** A sparse file can be far larger than its quota, and an archive that BusyBox can read is at least as large as its files. A customer could thus make an export of any size, which an import by 0.7.0 would refuse too.
So such a volume keeps the sparse header, at which BusyBox stops with an error.

| option that was not built | why not |
|---|---|
| List the holes in the comment | BusyBox skips a pax header of over 4 KiB, and with it a long name. This is from memory of its source. |
| Sizes that BusyBox and GNU tar read differently, so that each sees another member | It is no smaller, and depends on the faults of each parser. |
| Fill each file that still fits | One sparse header stops BusyBox all the same. |

**Cost.** An export can be as large as the quota, however little the volume holds. Another tar writes the zeros to disk, so there the files have the same bytes and no holes.

**Tests.** `ArchiveIT.busyBoxUnpacksAFileWithHolesAndAnImportMakesThemHolesAgain`. `evenIfTheHolesExceedTheQuota` is expected to fail.
