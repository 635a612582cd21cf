# A slow read during `cluster upgrade` marked the bucket as a copy

**Found by** an independent test of the core (`slow-read-in-a-raise-makes-the-bucket-a-copy`).

**How it showed.** After the format was raised, `status` said that the bucket was a copy, and a restarted box refused to join.

**Cause.** The leading warden reads the object `cluster` once a minute, and records a new stamp in the roster. It compared a late reply with the roster as it was by then, and so wrote the old stamp over the raise's.

**Fix.** The warden takes the roster's stamp before the read, and corrects it only if it is still the same.

**Elsewhere.** With two raises there is a second way to lose the stamp: one to format 4 that was interrupted, and then one to format 5. The second now keeps the stamp that the roster knows. A restore raises the format only as far as its backup needs.

**Cost.** None.

**Tests.** In `FormatRaiseTest`, `aWardensSlowReadOfTheClusterObjectDoesNotUndoTheRaise` and `aRaiseThatAnOlderReleaseLeftHalfDoneMayBeInterruptedAgain`.
