# F215: `recover` did not name foreign state that had no rows

**Found by** an independent test of the fixes of [F175](F175-stranded-state-outlives-its-deletion.md) and [F176](F176-second-restore-hides-a-deletion.md).

State with no row got a tombstone of floor 0, which vouched for it. The import then gave it to the name's present customer, who went from 0 to 7 with no word from `recover`.

| how it showed | fix |
|---|---|
| A copy spanned a deletion and a collection, and the successor was only in the export. | The tombstone has the collection's floor, which that slot has not reached. |
| A recovery had found the state outside its app's slot. The head and its copy were then lost. | That recovery lists the name among the slot's deletions, and keeps the state. With no row, any such entry casts doubt. If pages are left, the `-slot-N` row keeps the app out of that slot. |

As in [F8](F8-restore-gives-deleted-state-to-new-customer.md), the app is named, and an import that names it still gets the state. The operator must read the report first.

**Options.** Renaming the stranded state would keep it from everybody, also from its owner when it was the catalog that was out of date.

**Tests.** In `MixedBackupTest`: `anAppThatWasDeletedAndCollectedDuringTheCopyIsNamed`, `thatStateIsNamedAgainWhenTheCatalogIsLost` and `andStaysOutsideTheAppIfItsPagesAreLeft`. Both scripts and their controls pass.

**Cost.** One write for each slot with stranded state. After a loss of the whole catalog, an app whose name had been deleted before is named too.

**An independent test of this fix** let the living app commit before the head was lost. With state in two slots and no row, `recover` took the lower slot, which was the stranded one. It takes the one in which
the name was deleted longest ago, or never. `andTheAppKeepsWhatItHasCommittedSince` shows it.
