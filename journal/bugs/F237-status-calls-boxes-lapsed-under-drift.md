# F237: `status` called live boxes lapsed behind a balancer with a fast clock

**Found by** reading, as what [F197](F197-balancers-clock-makes-every-box-overdue.md) left, and shown in the simulator.

**How it showed.** With 600 boxes, and `Date` 30 s ahead of the stamps, `status` called dozens of live boxes lapsed, and their hostnames dark.

**Cause.** It fell back on the time that a beat gives for its sending. That goes by the last progress mark that the box had read, and so is seconds early.

**Fix.** The roster has both clocks: its mark goes by `Date`, and its stamp does not. Commands take the difference, less a second of rounding, off each beat's age (`RosterFollower.dateLead`). No seal rests on it.

**Test.** `BalancersClockTest.statusCallsOnlyTheDeadLapsedInALargeFleet`, which also sees that the dead are still called lapsed.

**Cost.** None known.
