# G593: a mover's probe blocked new slots until the move ended

**Found by** reading the code, and then shown on real processes.

**How it showed.** A mover's listing of the first unopened slot failed, and the mover was later killed. Under the operator's policy, `hosts add` then failed after 30 s with "the object changed as it was moved".

**Cause.** The mover creates a probe to settle whether a key that is listed and gives 404 exists. It did so after any error too. The probe then had to be deleted before the key could be created, which the policy forbids.
Reads of the key failed as well, since a listing belied their 404.

**Fix.** Only a 404 that a listing belies gets a probe. A probe is never deleted. It counts as an outdated version does: only the target can have the key. That removes two special cases.

**Cost.** None seen. A node of 0.6.0 does not know this rule. `move.pml` has no probes, and is unchanged.

**Test.** `CrossingTest`, whose bucket now refuses deletes.
