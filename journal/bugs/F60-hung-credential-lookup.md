# F60: one hung lookup of credentials is never repeated

**Found by** an independent test of stores, with a `credential_process` that hung once.

**How it showed.** The role expired, the box was sealed, and it stayed out.

**Cause.** `Lookup` asked one question at a time with no limit, and `RenewedCredentials` held its lock meanwhile. DNS had the same wait.

**Fix.** A question that is open after 5 s is put again, to a new provider, and the first answer counts. So a source that is only slow still works. The wait doubles, up to two minutes.

**Test.** `CredentialsTest.aLookupThatHangsIsRepeated`.

**Cost.** A hung question keeps its thread, and its program, until it ends: the SDK's read of a pipe cannot be interrupted.
