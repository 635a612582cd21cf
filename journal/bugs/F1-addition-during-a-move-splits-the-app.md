# F1: an addition during a move gave its app a second slot

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** A control plane kept making sure that a hostname existed while `--replace` moved it. The app ended up on two
boxes, each saving its own state, for good.

**Cause.** An addition with no app loads the pages of the hostname and of its default app. It then finished the move to another
app, whose rows it had not loaded, and the draft took that app for a new one.

**Fix.** The draft throws when it is asked about a name that it did not load; the writer loads the name and runs the batch again.
A move also writes a tombstone in its new app at once, which fixes the slot. An app that 0.4.0 has split is named by `status` and
`apps show`, takes no new hostname, and is purged from every slot when it is deleted. Its operator removes one slot's hostnames
and adds them again.

**Tried and weighed.** Mending a split app automatically would throw one of two confirmed states away, and refusing to serve it
would hide both. The state that the operator gives up stays in its binding, unserved; `apps delete` purges it only while a
tombstone still names that slot.

**Test.** `OverlappingChangesTest.aHostnameThatIsAddedWhileItMovesGetsItsAppsSlot` and `HarmedCatalogTest`. With the
`operator.hosts` package of 0.4.0 in place of today's, the simulator's `GrantsKept` reports this kind of fault in 14 of seeds 1 to
1,500, first at seed 25.

**Cost.** One more read for an edit that meets an app which it did not name. Not measured.
