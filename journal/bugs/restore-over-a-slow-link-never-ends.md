# Over a slow link, a restore of volumes hardly advanced

**Found by** an independent test of the operator's tools (`restore-over-a-slow-link-never-ends`).

**How it showed.** Eight volumes of 40 MiB went over a link of 100 Mbit/s. After 200 s the restore had sent 2.1 GiB and was not done, with the fleet halted. A backup failed.

**Cause.** It sent 256 objects at once. Each was late, and was sent again or given up.

**Fix.** The steps were added in this order. Each was run once, on a busy machine, and the times include the wait for leases.

| step | sent, for 320 MiB | time |
|---|---|---|
| [A call that is moving is not given up or sent twice](slow-link-saves-nothing.md) | 1,301 MiB | 132 s |
| A command's copies of a call go down the same lane, which knows of the first | 1,047 MiB | 112 s |
| At most 64 go at once each way, and a copy joins a call that still waits (`Transfers`) | 654 MiB | 80 s |

**Cost.** It was not measured on a fast link. By arithmetic, 64 at once fill 8 Gbit/s at 60 ms. Half of the bytes are still sent in vain.

**Tests.** `CommandTransfersTest`.
