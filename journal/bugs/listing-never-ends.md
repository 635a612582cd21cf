# A listing never ended while its entries were renamed

**Found by** a review of what the keeper assumes, and shown by `listing-never-ends`.

**How it showed.** A program renamed each file as it listed a folder. Three files were renamed 186 times, and another walk never ended.

**Cause.** A new name went to the end of the listing, where the walk met it again.

**Fix.** A listing runs from the newest name to the oldest, so a new name lies behind every walk that has begun.

| option | why not |
|---|---|
| Keep the listing's end in an open handle | It costs two more calls to the keeper for each listing. With the kernel's cache of listings, one reader's early end would also become another's. |
| Put the end into each offset | An entry's offset would differ between readers that share that cache. |

**Cost.** None. Programs see another order, which no program may rely on. Exports keep the old one.

**Test.** `TreeTest.aListingEndsThoughEachEntryIsRenamedAsItIsMet`. The test of a resumed listing makes the same changes from the other end.
