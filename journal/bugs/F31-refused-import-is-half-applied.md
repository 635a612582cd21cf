# F31: a refused import was half applied

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** An import said "Nothing was imported", and a live name had changed its app.

**Cause.** The first commit took names from their apps. The second checked the whole file again, and could refuse it.

**Fix.** The first commit decides for every row: those without a past go live, and the others begin to move. Nothing is refused
afterwards, and a failure after it says that the change is made. See [a command's targets](../command-targets.md).

**Test.** `anImportsFirstCommitDecidesForAllOfIt` and `anImportThatIsRefusedChangesNothing` in `OverlappingChangesTest`.

**Cost.** Adding a removed hostname again takes two commits instead of one, and its requests are held between them instead of
getting 404.
