# F192: restored state was still taken for a late write

**Found by** reading the fix of [F150](F150-second-recover-clears-restored-slots.md), and shown by tests of the protocol's classes. It was not tried on real processes.

An emptied bucket is recovered, and the backup of `apps/` is put back afterwards.

| how it showed | cause | fix |
|---|---|---|
| A `hosts add` or an import before the second `recover` cleared the slots that it opened. | Only `recover` asked whether the store allows late writes. | `Slots` asks, for both. On a sound store the command fails, and asks for `recover`. |
| The second `recover` cleared them, if the bucket had once been on an unsafe store. | The probe's key was copied with the bucket, and its presence counted as a yes. | Whoever would destroy state probes with a new key. |

A box still uses the fixed key. A wrong yes costs it only a read for each commit.

**Tests.** `RecoveryTest.andAnAdditionInBetweenAsksForThatRecovery` and `soItIsInABucketThatWasCopiedFromAnUnsafeStore`.

**Cost.** On an unsafe store, each command that meets such a binding leaves one small object.
