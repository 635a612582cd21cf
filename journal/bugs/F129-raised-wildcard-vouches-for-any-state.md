# F129: after a restore, a raised wildcard vouched for any state, or for none

**Found by** an independent test of backup and restore, on real processes. It is the third break of [F8](F8-restore-gives-deleted-state-to-new-customer.md)'s fix.

**How it showed.** Two ways, each with a copy of a running fleet. The app of one name beneath a wildcard was deleted during the copy, and `recover` took the wildcard from its own app, which nobody had touched.
And a new customer added a deleted app's wildcard, a name beneath it was removed, and the new customer got the former one's count of 7, with no word from `recover`.

**Cause.** A row vouches for the state in a binding by a floor that the slot has reached. Removing a name raises the floor of the wildcard over it, so that row was excused if a tombstone beneath it had the same version.
A deletion writes the tombstone again, which ended the excuse. And the excuse held whatever the floor had been before.

**Fix.** The raise destroyed the evidence, so the first raise keeps it: the earlier floor goes into a tombstone of the app, under a name that no hostname can have. The excuse is deleted, and one rule is left.

**Options.** Deleting the excuse alone is safe, but every wildcard's app would then be left without its hostname after such a restore. A second floor in the row needs a new format.

**Tests.** Two in `MixedBackupTest` fail without the fix.

**Cost.** One more row for each wildcard that has been raised, which a collection counts as a removed hostname. A raise by 0.4.0 during the copy leaves the app named in the report, and without its hostname until the import.
