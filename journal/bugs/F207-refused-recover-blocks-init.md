# F207: a `recover` that was refused left an empty bucket unfit for `init`

**Found by** reading, in an independent test of the operator's tools, and shown by a test of the protocol's classes.

**Cause.** It wrote the object `cluster` before it found that the settings were lost and asked for `--none-cut-off`.

**Fix.** With no roster, it looks for the settings first.

**Test.** `RecoveryTest.aRecoveryThatIsRefusedLeavesAnEmptyBucketEmpty`.

**Cost.** One read.
