# One call on a very deep path killed the keeper

**Found by** an independent test of a greedy customer (`lazy-pattern-restarts-the-neighbours`).

**How it showed.** An app with four `volume-lazy` patterns such as `*aaa…b` nested 90,000 folders with long names, and made a file at the bottom. That call took over 30 s, so the guard killed the keeper, which restarted every app with a volume on the box. No confirmed data was lost.

**Cause.** Each change matched the file's whole path against every pattern, and nothing bounds a path.

**Fix.** A path of over 4,096 bytes, which no program can name whole, matches no pattern. That is the safe side, since its writes then hold up replies as any other file's do.

**Cost.** None for other files.

**Test.** `TreeTest.aPathThatNoProgramCouldNameIsMatchedAgainstNoPattern`.
