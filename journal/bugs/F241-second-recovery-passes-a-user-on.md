# F241: a second `recover` passed a deleted app's user on

**Found by** an independent test of the operator's tools, which broke the last fix of [F214](F214-restore-locks-living-apps-out.md).

**How it showed.** The catalog's head and copy were lost, and `recover` was run twice. An import put a deleted app's successor in another slot, where it got the former app's user, and read its private file.

**Cause.** That lost rows count as a collection was kept only in the roster that the first recovery wrote. The second found a whole catalog, and wrote 0 over it.

**Fix.** The recovery that finds the loss writes its floor in a row, `-forgot`, in the same write as the catalog. Every later one reads it there. Every release keeps such a row.
Carrying the old roster's number over would miss a recovery that is interrupted between the catalog and the roster, and one after a lost roster.

**Test.** The orders with two recoveries in `AppLifeTest.soIsOneThatComesBackInAnotherSlot` and `soIsOneThatIsImportedAfterItsRowsWereLost`. [F260](F260-overlapped-backup-locks-living-apps-out.md) has since narrowed when the row is written.

**Cost.** One row.
