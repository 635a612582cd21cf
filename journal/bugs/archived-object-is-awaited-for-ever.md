# An app waited for ever for an object that the store had archived

**Found by** a review of [the doctor's check of lifecycle rules](api-sets-a-volume-bucket-unexamined.md). It was seen, and the fix tested, only with a stand-in store.

**How it showed.** The store answered each read of one object of a volume with 403 `InvalidObjectState`, as S3 does for an archived one. The read was repeated without end, and its caller was told nothing.

**Cause.** `Downloads` repeated a read until the store gave the object or said that it was missing. That is right for a refusal such as expired credentials, and nothing told this one apart.

**Fix.** That answer, and Azure's `BlobArchived`, end the volume as a missing object does. Visitors get `state-lost`, and `status` names the object and says that it is archived.
The box keeps trying, so the app serves again once the object is back.

**Rejected.** To fail only the app's read. An app may take an unreadable file for an empty one, and answer so.

**Cost.** A read ahead that meets such an object ends the run too, though the app might never have needed it.

**Test.** `ArchivedObjectTest`.
