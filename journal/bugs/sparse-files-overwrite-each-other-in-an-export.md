# Files with holes overwrote each other in a volume's export

**Found by** an independent test of volumes (`sparse-files-overwrite-each-other-in-an-export`).

**How it showed.** BusyBox's tar exited 0, and made one file of three.

**Cause.** Each had the same stand-in name, for a tar that knows no holes.

**Fix.** They get GNU's older sparse header, under their own names. GNU tar, bsdtar and Python read it. BusyBox's tar stops at it with an error.

**Not built.** With a stand-in name for each, BusyBox would report success, and write each file's map and parts in place of its contents. Zeros in place of holes would suit it, but could take the import past the quota.

**Cost.** BusyBox still cannot unpack an export that has holes.

**Tests.** `ArchiveIT.aFileWithHolesIsUnpackedRightlyOrNotAtAll`.
