# K53: a pool with a bad link puts off every seal

**Found by** an independent tester, with real processes.

**How it showed.** After an outage, 64 of 70 boxes got a beat through only every 8 to 14 s. Another box died, and was not sealed 100 s later.

**Cause.** The [lull](../one-seal-rule.md) began again, for the whole fleet, whenever any lapsed box beat.

**Fix.** A comeback counts for a silent box only if that silence began before the silent box's lease ended (`Comebacks`). A fixed cap on the lull was not built: a cold store takes longer for a larger fleet.

**Test.** `ReturnFromOutageTest.boxesThatLapseAgainAndAgainDoNotPutOffTheSealOfAnother`.
