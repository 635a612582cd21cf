# F54: a stale seal halts the fleet

**Found by** an independent test of the core, on a MinIO whose `If-Match` creates missing keys.

**How it showed.** A warden lost the bucket as it sent a seal, and sent it again minutes later. The beat had been collected by then, so the seal made it again. The box took that old number for a rollback.

**Cause.** A conditional write is repeated until it is settled, which is harmless only where the condition is always checked.

**Fix.** After 2 s a warden reads the beat before it sends another copy (`ConditionalWrite.rechecking`). That alone is not enough, since one request can be on its way for minutes.
So an old beat with a verdict on it is no proof of a rollback, unless the box has found that its store does not create.

**Tests.** `StaleSealTest` has one for each half.

**Cost.** One read for each 2 s in which a seal gets no answer.
