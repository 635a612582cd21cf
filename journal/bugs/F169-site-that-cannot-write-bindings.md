# F169: a site that beats and cannot write bindings keeps orphans for over 60 s (open)

**Found by** the simulator's campaign at the reference size, seed 1070600014 at 7e5aee6, with the new fault `BINDINGS_UNWRITABLE`.

**How it shows.** A third of 600 boxes lose their writes of bindings when most slots have been claimed. The last slot has an owner after 64 to 79 s, in three draws. If the fault begins before half are claimed, it takes 24 to 26 s.

**Cause**, by reading. A box calls itself unwell only once a claim of its own has hung for 15 s. Those of the site that had finished look well, and are made heirs and standbys. Each of them in turn costs 15 s more.

Seed 1070705073 at 7570067 is a small form. Of three boxes, the heir cannot write bindings, one is unwell, and the edge cannot reach the third. A released slot was still dark after 68 s, probably because no box counted as an able standby. It is not scripted.

**Tried.** No fix. It was found too late.

**Left to try.** Give no orphans to a pool of which several boxes are unwell, as `Fitness` does for one that is unreachable.

**Test.** `orphansAreReboundThoughASiteCannotWriteBindings` in `KnownGapsTest`, expected to fail.
