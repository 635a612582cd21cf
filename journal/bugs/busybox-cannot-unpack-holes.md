# BusyBox's tar cannot unpack an export that has a file with holes

**Found by** an independent test of volumes, as part of [a worse bug](sparse-files-overwrite-each-other-in-an-export.md). It is open.

**How it shows.** BusyBox's tar stops with an error at the first such file. GNU tar, bsdtar and Python unpack the same export.

**Cause.** The file has GNU's sparse header, which BusyBox does not know.

**Built, and undone.** 03b9dd03 put zeros in place of holes whenever the volume, so filled, would still fit its quota, and marked such files so that an import made the holes again. BusyBox then unpacked those exports.
But every other tar then lost the holes, which an export promises to keep, and an export could be as large as the quota however little the volume held. A volume with larger holes still stopped BusyBox.

**Why no archive suits both.** BusyBox knows no sparse format, so it needs every zero, and any tar that is given every zero writes them. Only an option could serve both. As it is, BusyBox fails with an error and never gives wrong files.

**Test.** `ArchiveIT.busyBoxUnpacksAFileWithHoles`, which is expected to fail.
