# G554: a build served before its pin was stored 

**Found by** an independent test, by reading. `cut-off-box-never-stores-its-pin` then showed it with real processes, in two runs of two.

**How it showed.** A box lost the bucket during a version's first start, and served on what was left of its lease. Another build was pushed, and never deployed. The heir ran that one, as the same version.

**Cause.** The box stored the digest in the background, while visitors already had answers.

**First fix.** The run that pins a version gets no request until that write has landed. A deploy's trial does not wait, since its version counts only from the write that has its digest.
Storing the digest before the start would cost no wait, but would keep a build that never becomes ready ([G222](G222-box-keeps-an-image-that-never-served.md)).

**Cost.** After `apps create` or a set that names the image, the first visitors wait for one write of the binding. In an outage they wait for the bucket, or with `ride-out` until the box's last beat has run out.

**What that left.** During a ride the run does not wait. Apps are promised to wake then, and nothing can be stored. If the box then dies, its heir reads the same bucket whichever build served, so no rule on the bucket alone keeps both promises.

**Fix.** That proof assumed that the digest is stored after the start. A version [now has it](../immutable-versions.md) before its command is confirmed, so a ride has nothing to store, and no visitor waits.

**Test.** `FirstPinTest.anHeirRunsTheBuildThatFirstServed`.
