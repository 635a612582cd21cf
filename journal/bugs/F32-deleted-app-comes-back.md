# F32: a deleted app came back

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** Two apps of one customer were deleted together, one with a name under the other's wildcard. The wildcard's app
then served that name.

**Cause.** A removal under a wildcard is stored as a move to the wildcard's app. Once the wildcard was gone, the deletion left
that move standing, and an edge finished it as an addition.

**Fix.** A removal can be told from any other move by what is stored, and whoever finishes it lets the name go. A deletion first
ends every move into and out of its app. See [a command's targets](../command-targets.md).

**Test.** `aRemovalThatOutlivesItsWildcardRevivesNoApp` and `aDeletionEndsAMoveIntoItsApp` in `OverlappingChangesTest`.

**Cost.** An edge of 0.4.0 still finishes an abandoned removal as an addition, until it is upgraded.
