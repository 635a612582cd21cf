# F130: an app that read a chunked upload slowly got 504

**Found by** an independent test of clients. The fix of K14 brought it.

**How it showed.** 80 MiB in chunks, read at 1 MiB/s, were cut off after 61 s.

**Cause.** The box took the whole body into its spool at once, so the edge's reply timeout began, and nothing told the edge that the app was reading. A body with a length had the same gap for the megabytes in the kernel's buffers.

**Fix.** While the kernel shows that the app takes bytes of a body, the box sends the edge a 100 every second. A 102 would be the natural status, but an edge of 0.4.0 passes that on, which is F10.

**Test.** `UploadTest.anAppMayReadASpooledBodyForLongerThanTheEdgeWaitsForAReply`. The script gets 200 after 81 s.

**Cost.** One system call a second for each upload; not measured.
