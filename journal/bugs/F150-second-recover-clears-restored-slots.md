# F150: a second `recover` cleared slots that had been restored after the first

**Found by** reading, and shown by a test of the protocol's classes. It was not tried on real processes.

**How it showed.** A disk was emptied and recovered. The backup of `apps/` was then put back, and `recover` was run again. It replaced all 16 slots, and called them missing or corrupt.

**Cause.** A binding in an unopened slot, below the roster's floor, is taken for [a late write](../sleeping-through-recovery.md) into the emptied bucket. A restored one looks the same.

**Fix.** Such a write is possible only where `If-Match` creates a missing key. `recover` tries that when it meets such a binding, and on a sound store keeps it.

**Tried and weighed.** Keeping it unless the catalog has its app in another slot failed `SleptThroughRecoveryTest.aSecondRecoveryDoesNotAdoptThatBinding`. Under `--allow-unsafe-store` the two cannot be told apart, so restore the roster too.

**Test.** `RecoveryTest.stateThatIsRestoredAfterAFirstRecoveryIsKeptByTheSecond`.

**Cost.** One put and one read, in that case only.

**Without the fix,** as an independent review ran it. The second recovery reports 16 slots as missing or corrupt.

Two more ways to the same loss are [F192](F192-restored-state-is-cleared.md).
