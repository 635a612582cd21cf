# F149: the loser of two recoveries harmed the recovered fleet

**Found by** reading, and shown by tests of the protocol's classes. It was not tried on real processes.

**How it showed.** Two ways. A setting that was confirmed after both had ended was undone by the next `recover`. And an app that was deleted and added again, while the loser was stalled, lost its hostname.

**Causes.** Each saved `rosters/choices` before its roster, with its floor as the version. The loser's was 10,000 higher, so no later change of settings was saved over it. And a recovery that lost the catalog's head read the
newer one and rebuilt that, judging it by the states that it had read before, with no look at its halt.

**Fix.** The copy is saved after the roster has landed. The floor outlives the roster all the same, as the catalog's version. The halt is confirmed between each read of the head and its write.

**Test.** `RivalRecoveriesTest`; both fail without the fix.

**Cost.** One more read.
