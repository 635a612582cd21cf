# G562: a socket that ended during a listing was forgotten

**Found by** `LateDataTest.ifTheKernelGivesUpOnThatDataTheDatabaseIsTold`, in one full run on a busy machine.

**How it showed.** The kernel gave up a frozen app's connection, and its database was never told.

**Cause,** by reading. The guard asked which held sockets were gone, and then listed them anew. One that ended in between was in neither answer. A busy machine's listing is slow.

**Fix.** It lists first, and then asks about those that it had held.

**Cost.** None.

**Test.** `LateDataTest.evenIfItDoesSoAsTheGuardListsTheSockets` forces the race. [G563](G563-redial-finds-its-port-taken.md) could also have caused the first failure.
