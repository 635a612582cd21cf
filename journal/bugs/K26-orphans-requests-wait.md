# K26: an orphan's requests wait before they are refused

**Found by** a reading of the requirements against the documents.

**How it showed.** The requirements have an orphan's requests refused. Some are held, for up to 25 s.

**Cause.** While a silent owner's lease runs, nobody knows that the hostname is an orphan.

**Fix.** None is needed: from the seal on, new requests are refused at once, and none goes to a wrong box. Those that came earlier wait for the heir.

**Test.** `SilentBoxTest.aRequestWaitsWhileTheSilentOwnerMayHaveItsLeaseAndIsRefusedFromTheSealOn` holds both halves.

**Cost.** None.
