# F67: a draining edge displaced its successor's key

**Found by.** An independent test of witnesses, in a rolling restart with no fault.

**How it showed.** The old edge looked at its entry while it finished a slow request, and wrote its key over its successor's. Boxes then refused the new edge for up to 30 s.

**Cause.** Every renewal removed all other keys under the edge's name. Two running edges of one name displaced each other for ever.

**Fix.** An edge removes only the keys that had its name before it was first listed. Otherwise it adds its own beside them. It also puts a lost key back at once,
which covers a predecessor of 0.4.0. A full directory gives a doubled name's second place away.

Stopping the renewals at SIGTERM was not enough: the successor may start first, or the old edge may only have been paused.

**Test.** `anEdgeThatStillRunsDoesNotDisplaceItsSuccessor` in `EdgeDirectoryIncidentsTest`.

**Cost.** After an overlap, the old key stays listed until the next edge of that name starts.
