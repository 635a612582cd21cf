# K23: a few survivors take over 15 s to seal 600 boxes after an outage (open)

**Found by.** The simulator's campaign at the reference size, seed 73500216.

**How it shows.** Nearly all boxes die in an outage, which ends in a brown-out. Of four draws, with 1 to 30 survivors, two missed the 15 s, and a third took 14.5 s.

**Cause.** A survivor must take over, wait out a grace that runs slowly while calls fail, and read and seal 600 beats, 256 at a time at over half a second a call. Survivors do the same work twice.

**Tried.** No fix. The other form, in which joins and moves overload that brown-out, was not scripted.

**Left to try.** Have each warden begin at a different place among the beats.

**Test.** `aFewSurvivorsSealSixHundredBoxesSoonAfterAnOutageEndsInABrownOut` in `KnownGapsTest`, expected to fail.
