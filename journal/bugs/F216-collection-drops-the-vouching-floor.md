# F216: after a collection with no box running, `recover` took a healthy app's hostname

**Found by** an independent test of the fix of [F176](F176-second-restore-hides-a-deletion.md).

**How it showed.** With no box running, an app's only hostname was removed and added back, and `hosts collect` ran. After a `recover` it got 404 until `hosts add --app`.

**Cause.** The collection dropped the `-first-` row, though the slot had yet to reach the live row's floor.

**Fix.** It keeps an app's tombstones until the slot has reached the floor of one of its live rows.

**Test.** `MixedBackupTest.orWhileNoBoxRan`. The first case and its control pass.

**Cost.** Those rows wait for the next collection.
