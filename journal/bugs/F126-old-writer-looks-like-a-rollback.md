# F126: beside 0.4.0, an edge that lagged halted a healthy fleet

**Found by** two independent tests, of the core and of the upgrade, before the release.

**How it showed.** A removal beneath a wildcard waited for its handover, an edge of 0.4.0 made 40 changes, and a new edge that had been paused for 2 s said that the catalog had gone back to another history. Every hostname
answered 503 until `recover`.

**Cause.** A head that is over 32 versions ahead is checked by its rows ([F29](F29-catalog-rollback-halts-nobody.md)). Release 0.4.0 drops the mark of a removal when it writes the log again, and keeps the row's version.

**Fix.** Rows are compared without the mark. It is the only thing in the catalog that 0.4.0 does not write back as it read it.

**Test.** `CatalogHeadTest`.

**Cost.** None.

**Without the fix,** as an independent review ran it. The head without the mark is taken for another history.
