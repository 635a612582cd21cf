# K5: generations fell after a step back of the store's clock

**Found by** reading; shown on real processes by an independent test of recovery.

**How it showed.** `recover` ran while the store's clock was ten minutes fast. The clock was put right, the bucket emptied, and `recover` run again. Its floor was
below the first, so the nodes halted the new roster, and after their restart the generation fell.

**Cause.** With an empty bucket, the clock was the only source of the floor.

**Fix.** A box that finds damage writes the settings and epoch that it last trusted to `rosters/choices` (`ChoicesKeeper`). `recover` reads that after its 22 s wait, and
starts 10,000 above every number it can find. It also saves its own floor there before it writes the roster.

**A wrong guess.** "A higher floor is always safe", so the slack was first going to be a day. But then two recoveries in a row put the floor ahead of a *correct*
clock, and a later total loss would lower it. The slack must be less than the milliseconds that a recovery takes.

**Test.** `RecoveryTest.generationsRiseThoughTheStoresClockSteppedBackAndTheBucketWasEmptied` fails on 0.4.0. The first case and its control pass.

**What no fix can reach.** If the clock has stepped back, the bucket has lost its newest data and no box reaches it, then nothing that `recover` can read depends on the
lost generations. The slack also assumes that no slot was over 10,000 generations ahead of the roster's epoch.

**Cost.** A box reads one more object at each poll while the bucket is damaged.
