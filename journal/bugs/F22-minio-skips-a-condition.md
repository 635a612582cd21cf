# F22 and K2: a store whose `If-Match` creates missing keys was called fit

**Found by** an independent test of stores (F22), and by the simulator's seed 75096375 (K2).

**How it showed.** On MinIO 2025-01-20, a dead box's delayed commit arrived while one read of the object failed with EIO. MinIO applied it. A confirmed
count of 6 became 2, and generation 2 went to two boxes. In K2 a beat is deleted as its seal is on the way; the box's next beat creates it again,
and the box serves beside its heir.

**Cause.** MinIO checked a put's condition only when it had read the object. `doctor` saw the harmless-looking half of that, a missing key that is created, and
only warned.

**Fix.** No client can make such a store keep a condition, so it is refused: by `doctor` and `init`, and by each box and edge as it starts, since a running fleet never
meets `init` again. A node's test is one put to a fresh key. `--allow-unsafe-store` accepts the risk, and the defences for such stores stay.

| option for nodes | verdict |
|---|---|
| Look for the object `rosters/if-match-creates`, which boxes leave on such a store | It survives an upgrade of the store, and a copy to a sound one. |
| Record `doctor`'s verdict in the cluster | The same, and it misses a move to a worse store. |
| **Test at each start** | One more call before a box joins. Kept. |

**What is left.** MinIO mended the missing key (its pull request 21550) two months before the failed read (21653). A build between the two passes every test that a
client can make, so the manual names the build that is needed. An edge under the least policy cannot make the test; it writes only its own key.

**Tests.** `MinioIT.itIsRefusedUnlessTheRiskIsAccepted`, and `DoctorTest`.

**Cost.** A fleet on such a store needs the flag to upgrade. A box joins one put later.
