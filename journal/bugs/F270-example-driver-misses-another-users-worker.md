# F270: the example driver missed a process that had become another user

**Found by** an independent test of drivers, with no fault.

**How it showed.** A root box without `CAP_SYS_RESOURCE`, as Docker's default is, ran an app whose workers drop to another user, as nginx's do. After a drain, 3 of 3 old workers ran on beside the new owner, and the box exited 0.

**Cause.** The kernel then refuses `prlimit`, and the driver reads the mark from `/proc`. It cut that line at 50 bytes, which kept 17 digits of a mark of 18 or 19. No test had another user's process. The mistake came with d6d2d99f, after 0.4.0.

**Fix.** The line is not cut. The only other reader of that file, the dead man's switch, takes whole fields.

**Test.** `DriverIT.soIsAWorkerThatHasBecomeAnotherUser`, which fails without the fix where root lacks that capability.

**Cost.** None.
