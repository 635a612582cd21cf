# The request id of a failed deploy serves another kind of change

**Found by** a review of [the fix for reused ids](import-with-a-used-id-is-confirmed-and-dropped.md). It is open.

**How it shows.** A deploy fails. A deletion of the app under the same request id is made, where it should be refused.

**Cause.** A change to a definition stores its id in the app's binding, where other commands do not look. It stores it in the catalog only as it ends well. So the same goes for a change that is interrupted.

**The fix that is left** is to store the id in the catalog before the change begins. It was not tried.

**Test.** `theIdOfAFailedDeployServesNoOtherChange` in the operator's `KnownGapsTest`, which is expected to fail.
