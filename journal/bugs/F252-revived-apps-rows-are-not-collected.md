# F252: an edge did not collect the rows of an app that got a hostname again

**Found by** an independent test of the operator's tools, in its one run.

**How it showed.** An app's 110,000 hostnames were removed, and an edge found that their rows must stay. The app then got a hostname, which frees them. Nothing was collected in 11 minutes.

**Cause.** The edge remembered how many rows a collection had to keep. [F206](F206-deleted-apps-rows-are-not-collected.md) lowered that number for one way in which rows become spare, and this is another. It changes no count.

**Fix.** The number is gone. While there are many rows, an edge asks the collector again whenever the catalog has changed since it last did. That covers F206 too.

**Tried.** Forgetting the number after 30 minutes. It adds a timer beside F206's special case, and would still miss the case's 11 minutes.

**Test.** `TombstoneCollectorTest.soItDoesOnceTheirAppHasAHostnameAgain`, which fails without the fix.

**Cost.** While 100,000 or more rows must stay and hostnames keep changing, each edge reads the 256 name pages every five minutes. It makes one pass over its own rows where it made three. Not timed.
