# BusyBox's tar cannot unpack an export that has a file with holes

**Found by** an independent test of volumes, as part of [a worse bug](sparse-files-overwrite-each-other-in-an-export.md). It is open.

**How it shows.** BusyBox's tar stops with an error at the first such file. GNU tar, bsdtar and Python unpack the same export.

**Cause.** The file has GNU's sparse header, which BusyBox does not know.

**Not built.** Zeros in place of holes would suit it, but could take an import of that export past the quota.

**Test.** `ArchiveIT.busyBoxUnpacksAFileWithHoles`, which is expected to fail.
