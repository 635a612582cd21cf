# F18, F50 and K18: one user id served two apps

**Found by** an independent test of apps (F18, F50), and the manual (K18).

**How they showed.** Two apps whose names hash alike swapped ids when they woke in another order after a restart, and read each other's databases (F18). Under `--app-user=BASE+` the id followed the
*port*, so files passed to the port's next app (K18), and every prepare step, having no port, ran as BASE (F50).

**Cause.** An id was derived from something that is not the app's alone, and the choice was remembered only in memory.

**Fix.** `AppIds` records each id before its first use, as a symbolic link that only one agent can make, and the app's process syncs the folder before it takes the id. (The first version synced on the traffic thread. An independent test with a slow disk held a
neighbour's requests for 6 s that way.) `BASE+` is the same scheme over another range. The search starts at the same hash as
before, so an upgrade changes no default id, unless a pair that collides first wakes in the other order.

**Options.** A wider hash changes every id and still collides. `--data` may be wiped, and is one agent's, while ids are the machine's. A number from the catalog would be unique across the fleet, and would also tell a deleted app
from its successor, but a row has no room for it in this format.

**Tests.** `AppUsersIT` (two tests fail on 0.4.0) and `AppIdsTest`. Both cases and their controls pass.

**Cost.** One sync at an app's first start on a machine; not timed. A root agent needs a writable `--app-user-dir`. Under `BASE+` the ids change at the upgrade.
