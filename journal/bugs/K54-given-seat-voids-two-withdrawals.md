# K54: a seat that is given away voids two withdrawals

**Found by** an independent tester, with real processes.

**How it showed.** A box offered a lost witness's seat to an edge that it could not reach, and died with one other witness. Three edges withdrew, yet it stayed unconfirmed.

**Cause.** The former holder did not count since it had no seat, nor the newcomer since it had not heard of its own.

**Fix.** The seat is empty if both have withdrawn. Earlier changes do not matter: a witness that tells of a lineup vouched after the one before was in force, and that vouch has run out.

**Tests.** `WithdrawalsTest`; `seats.pml` now judges every set of withdrawals, not only pairs. A simulated incident passed without the fix too, and was dropped.
