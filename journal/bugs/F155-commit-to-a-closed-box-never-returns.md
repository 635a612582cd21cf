# F155: `Ownership.commit` never returned once the box was closed

**Found by** reading. It was shown by a unit test only.

**Cause.** The commit waited for the protocol thread's answer. When `close()` gives up, that thread ends while apps may still run.

**Fix.** After 25 s without an answer the commit is `UNKNOWN`.

**Test.** `OwnershipTest`.

**Cost.** A timer for each commit; not measured.
