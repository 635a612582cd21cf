# K32: an import under a wildcard outlasted the hold

**Found by.** The measurements in [the catalog's page](../catalog.md); an independent test of the catalog made a case of it.

**How it showed.** 40,000 names under a live wildcard, on a store that takes 1,500 requests a second: requests for them got 503
`moving`.

**Cause.** While the names were held, 8,192 slots were claimed and raised above the wildcard's generation, and an edge that took
the import for abandoned did the same work.

**Fix.** `LargeMove` opens and raises those slots first, while the wildcard still serves the names, and the writer remembers that
it need not read them again. The slowest request of the case then waited 2.9 s, in 2 runs. While boxes run, a change that would
hold over 100,000 names is refused. At that size the slowest request waited 6.0 s, in one run on a busy machine.

**Tried and weighed.** Raising the slots first was not enough by itself: 8 and 9 of about 520 requests still failed, since the
second commit read every binding again. That version also prepared the slot of every row in the file, so one moving name restarted
400 apps that only got a new hostname. An independent test of the fix found that, and only the moving names' slots are prepared.

**Test.** `anImportUnderAWildcardPreparesItsSlotsBeforeItTakesAName` and `oneMovingNameDisturbsNoAppThatOnlyGetsANewOne` in
`HeldRequestsTest`.

**Cost.** The case's import took about 100 s, most of it in preparing slots. Their generations jump by up to 200. A file with over
100,000 names under a live wildcard must be split.
