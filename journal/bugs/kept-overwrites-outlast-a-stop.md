# Overwrites that waited in memory outlasted a stop and a reply

**Found by** an independent test of volumes, within an hour of 23f2b45c. That commit was never released.

**How it showed.** Each of these passed with its trigger left out.

- A job overwrote 400 MiB over a fast link, which then fell to 6 Mbit/s. The box was stopped, gave its last save up after 185 s, and exited 1. The next box lacked the app's last record. No reply had confirmed it.
- Six apps overwrote their files over one link of 160 Mbit/s. Their next requests got 503, or took 12 to 19 s, where 0.7.0 took 6 to 7.
- `status` called a healthy app failing, since its save was put off for as long as that alarm waits.

**Cause.** Each volume kept as much as it had once sent in 5 s. A rate that is not being used cannot be measured, and the link is the box's, not the volume's.

**Fix.** 76752347 undoes the change. A volume's backlog is again about 16 MiB.

**Cost.** PostgreSQL's recovery uploads 2.5 GB again, where it had come to 0.9. On one core the change had cut it from 68 s to 46, and on a box of 4 GiB it gained little. [The path of writes](../volume-writes.md) has the design.

**Tests.** None was added, since the code is gone. The finder's scripts were not run again.
