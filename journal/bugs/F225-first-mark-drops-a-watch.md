# F225: a new warden's first mark restarts the watch of a displaced member (fixed)

**Found by** the simulator's campaign, seed 7301059 at 909f8be.

**How it showed.** A member's beat was deleted, and a new agent took its name. The warden had watched that for 15 of the 20 s when it lost the bucket. Its successor began again, and the member was still listed 60 s after the deletion.

**Cause.** A warden that takes over writes a mark after its first listing, before it has read any body. It could not yet know that the key held another incarnation, so it named the listed version,
and that replaced the watch that had been handed on, for itself too.

**Fix.** Until it has read a beat that is at odds with the roster, a warden hands on the displaced member's watch as it got it. Whoever reads that mark knows what it would have known from the one before.
A member still leaves only after a fresh read shows another incarnation under its name.

**Test.** `StandInTest.itsFirstMarkKeepsTheWatchOfAMemberWhoseNameWasTaken`. The seed passes at 909f8be with this change alone.

**Cost.** None.
