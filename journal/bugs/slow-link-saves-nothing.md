# Over a slow link, nothing was ever saved

**Found by** an independent test of volumes (`slow-link-saves-nothing`).

**How it showed.** Four apps wrote 10 MiB each over a link of 16 Mbit/s, which needs 22 s. After 124 s none answered, and the box had sent 231 MiB.

**Cause.** 32 puts of 1 MiB shared the link. Each was given up after 9.5 s, however well it moved, and was begun again. Late calls were also sent twice.
Gets and large heads had the same timeout, in the operator's commands too.

**Fix.**

- The timeout of every call to the store counts from when its body last moved by 16 KiB (`Transfers`). Small calls, such as beats, keep their 9.5 s.
- A call that is moving is not sent a second time.
- The kernel would take a whole body at once, and hide its progress. So a connection that sends a large body has a send buffer of 256 KiB.
- The keeper sends fewer at once while a body takes over a second to move, down to two (`Window`). That keeps the link's queue short for beats and claims.
  Uploads, downloads and large heads each have a window. A store that is only late to answer shrinks none, which is why the time of a whole call is not the signal.

The script now passes: all four answered after 27 s, and the box had sent 46 MiB with TCP's headers.

**Cost.** One connection sends at most 256 KiB for each round trip, which by arithmetic is 8 MB/s to a store that is 30 ms away. A volume uses eight.
On loopback, at a load of over 50, eight saves of 100 MiB ran at 44 to 76 MiB/s, and those of 0.7.0 at 35 to 64.
After a quiet time the keeper begins with 10 uploads and 20 downloads, and not with 32. The last 256 KiB of a put must still leave within 9.5 s, so
a link needs about 0.5 Mbit/s.

**Tests.** `TransfersTest`, and `TransferQueueTest.fewerAreSentAtOnceWhileTheLinkIsFullAndMoreAfterwards`.
