# F223: after one slow read of the roster, a warden cannot date the last beats (fixed)

**Found by** the simulator's campaign, seed 1071900696 at e21cf6d.

**How it showed.** Two of three boxes are lost, with leases of 20 s. The third restarts on a path that is 7 s slow, reads the roster, reads it again promptly, and then meets an outage.
It still counted a dead box as alive 18 s after the outage, against the promised 15 s.

**Cause.** `RevisionClock` keeps the store's time at which each revision was first seen, and dates by that revision only while the two clocks have kept pace since. The time in a late reply is seconds old,
which looks like a step of the store's clock. With no warden left there was no later revision, so the box had to watch each beat for a whole lease.

**Fix.** If the first sight came a second late or more and does not look steady, a prompt read of the same revision takes its place. That is what a node which had started at that moment would know, so no seal rests on less.
Widening the tolerance by the read's length was rejected, since it would hide real jumps.

**Test.** `OutageTest.aSurvivorWhoseFirstReadWasSlowDatesTheLastBeatsByItsNext`. The seed passes too.

**Cost.** None.
