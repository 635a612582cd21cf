# F62: on MinIO, a box that dies while writing the roster stalls every commit

**Found by** an independent test of stores, which cut a box's write 100 bytes short.

**How it showed.** All commits of the other boxes waited 30 s, and some failed. When the next warden died in the same way, a death was known after 60.7 s.

**Cause.** MinIO locks a key against readers too, from a conditional put's headers until it gives up on the body. Where `If-Match` creates, each commit waits for a read of the roster.

**Fix.** If that read has stalled for 2 s, the box lists the key, which takes no lock. The known tag in a listing proves what a 304 does. Checking another object instead, such as
`cluster` or the box's own beat, was weighed: neither shows a restore. In the same trial 70 of 70 commits were then confirmed, the slowest in 2.1 s, and the dead box was dropped after 30.5 s.

**What is left.** A box that had not yet read the last version before the lock still waits, which is likelier in a large fleet, where polls are rare. And two such deaths in a row
can still pass the 45 s: every box learns of a death from the roster, and no client can read or write it while MinIO holds the lock. One trial with two deaths gave 30.4 s, with five failed commits;
the locks probably overlapped. This MinIO is refused by default ([F22](F22-minio-skips-a-condition.md)); whether later ones lock so is not known, and conda-forge has none.
The simulator's `KnownGapsTest` shows the locked roster, and is expected to fail.

**Test.** `RosterCheckTest`.

**Cost.** One listing for each commit whose check stalls.
