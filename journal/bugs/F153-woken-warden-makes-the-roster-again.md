# F153: a warden that woke to an empty disk made the roster again, and served

**Found by** the simulator (seed 260142931 at 3bedfc1). It takes a store whose `If-Match` creates missing keys, which is refused by default.

**How it showed.** A warden was paused for 50 s and sealed. The store lost its disk. On waking, the warden wrote its beat and its next progress mark, and the store created both. It read that roster, found itself in it, and served again.

**Cause.** A write of the roster relied on its condition alone, however old the read behind it was.

**Fix.** Nobody writes the roster on a read that began over a lease ago; it reads first. The time counts from when the read began, since an answer can wait out a pause.

**It needed no pause.** In seed 1070503353, a write that was being repeated through an outage did the same. After 2 s, no copy is sent until a read has shown that the condition still holds.
`RosterWriteAcrossAnOutageTest` failed in four draws of four without that.

**What is left.** A put that is already on its way as the disk is lost still creates the key. No client can prevent that, which is why such a store is refused.

**Test.** `WokenWardenTest` fails at all eight of its timings without the fix.

**Cost.** One more read for a writer that has been idle for a lease.
