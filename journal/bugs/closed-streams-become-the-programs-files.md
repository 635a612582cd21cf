# A node whose standard streams are closed has its own files in their place

**Found by** an independent test of 0.7.0, with no script. **Fixed.**

**How it showed.** Such a node had its own jar on descriptors 1 and 2. With a missing `java.io.tmpdir` as well, nothing was served in 4 runs of 4.

**Cause.** A new file gets the lowest free number. Probably the JVM's warning was then written over the copy of the jar that `Installation.keepOwnCode` makes.

**Fix.** `bin/lamplighter` opens `/dev/null` for each closed stream. The output is opened for reading only, so that a command whose output is lost still fails. That costs nothing.

**Test.** `ClosedStreamsIT`.
