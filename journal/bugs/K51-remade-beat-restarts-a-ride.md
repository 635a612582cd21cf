# K51: a beat that is made again restarts a ride

**Found by** an independent tester, with real processes, on a store whose `If-Match` creates a missing key.

**How it showed.** A cut-off box stopped at its bound, its heir committed, and its seal was collected. Its writes then got through before its reads, and it gave 30 stale answers.

**Cause.** The bound counted from the last acknowledged beat. The ride's terms already waited for proof of membership, but its start did not. `quorum.pml` had the remade beat and `bound.pml` the bound; neither had both.

**Fix.** The bound counts from the last beat that the lease ran on.

**Tests.** `VouchingTest`; `bound.pml` breaks `WITHOUT_MEMBERSHIP_BEFORE_A_NEW_RIDE`.
