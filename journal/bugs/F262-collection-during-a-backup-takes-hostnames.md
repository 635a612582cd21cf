# F262: a collection during a backup cost a living app its hostnames

**Found by** an independent test of the operator's tools, once in a random run; then shown by a test of the protocol's classes.

**How it showed.** A wildcard's floor rose and `hosts collect` ran, both after a backup had copied the slots and before it copied the catalog. `recover` took the app's hostnames away and named it, though it was never deleted.

**Cause.** A recovery knows an app's state by the lowest floor of its rows. The collection dropped the tombstone that had it, and the older slot had not reached the others.

**Fix.** A collection keeps an app's row with the lowest floor, if no live row is as low.

**Tests.** `MixedBackupTest.orThoughACollectionFollowedThatRemoval` and `anAppKeepsAHostnameThatCameToItThoughItsFirstWasCollectedDuringTheCopy`, both seen to fail without the fix.

**Cost.** One tombstone for each such app, until it is deleted.
