# G605: a rehearsed restore fences production out of its database

**Closed in 0.7.0.** A restore into another bucket now refuses while the source runs, or makes a rehearsal whose apps reach nothing. [The design](../restoring-elsewhere.md). The rest describes 0.6.1.

**Found by** an independent test of the operator's tools: `rehearsal-fences-production-out`.

**How it shows.** A backup is restored into another bucket, and a box started there. An always-on app starts with the real one's id and variables. Its database accepts that copy's writes, and refuses the real app's from then on.

**Cause.** A restore must give generations above all earlier ones, and cannot stop a fleet in another bucket.

**Done.** The manual's rehearsal now cuts its boxes off from the apps' storage, and gives them no key.

**Left to try.** `restore` could refuse while a box beats in the backup's own bucket, which `Origin` already reads. That was not built. It would refuse every rehearsal, so it needs a new flag, and a rehearsal with the flag does the same harm.
Only a cluster that is marked as a rehearsal, and whose apps can reach nothing, would end it.

**Test.** `RestoreBesideItsFleetTest.aRehearsalRunsNoSecondCopy`, expected to fail.
