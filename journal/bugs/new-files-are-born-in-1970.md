# A volume's files were born in 1970

**Found by** a search of other FUSE file systems' bug reports, and shown by `new-files-are-born-in-1970`.

**How it showed.** A clean-up by age deleted five new uploads of five. Node reads a missing time of birth as zero.

**Cause.** The keeper did not answer `FUSE_STATX`, and an inode had no such time.

**Fix.** It has one now, and from format 5 on the index stores it. A file with none stored counts as born at its last change. That is never too early, so a clean-up takes such a file late, and never too soon.

**Cost.** Up to ten bytes of the index, and eight of memory, for each file. The first `statx` of a file that asks for the time costs a call to the keeper.

**Tests.** `BirthTimesTest`, and the fuzz test in `IndexTest`.
