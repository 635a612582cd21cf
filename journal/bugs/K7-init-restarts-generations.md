# K7: `init` on an emptied bucket started generations at 1 again

**Found by** the documents, which only warned of it; shown by an independent test of recovery.

**Cause.** An emptied bucket looks like a new one.

**Fix, in part.** Boxes that see the loss write `rosters/choices` back, and `init` refuses a bucket that has either spare copy. It names `recover`.

**Test.** `RecoveryTest.initRefusesABucketThatWasEmptiedUnderAFleet` fails on 0.4.0. The first case and its control pass.

**Still open** when no box reaches the bucket between the loss and `init`. The fix left to try is for `init` to take its floor from the store's clock, as `recover` does. Its
price is that the first generation has thirteen digits, in the README's first run and in every test that expects a small one. `open-bugs/K7-init-restarts-generations.cjs` shows it, and is expected to fail.

**Cost.** None in a sound bucket.
