# An app waits for ever for an object that the store has archived

**Found by** a review of [the doctor's check of lifecycle rules](api-sets-a-volume-bucket-unexamined.md). It is open, and was seen only with a stand-in store.

**How it shows.** The store answers each read of one object of a volume with 403 `InvalidObjectState`, as S3 does for an archived one. The read is repeated without end, and its caller is told nothing. No data is lost.

**Cause.** `Downloads` repeats a read until the store gives the object or says that it is missing. That is right for a refusal that an operator can end, such as expired credentials, and nothing tells this one apart.

**The fix that is left** is to fail the read, and name the object in `status`, without calling the volume lost. It was not tried.

**Test.** `ArchivedObjectTest`, which is expected to fail.
