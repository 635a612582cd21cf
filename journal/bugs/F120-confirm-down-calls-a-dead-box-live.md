# F120: `confirm-down` called a box that was off "a live member"

**Found by** an independent test of the core, after a power cut of the whole fleet.

**Cause.** It took "in the roster" for "live". With no box running, nobody seals the dead.

**Fix.** It says that the box has not been declared dead, and what that takes. It still refuses: a confirmation belongs to one departure, and there is none yet.

**Test.** `FleetReportsTest.confirmDownDoesNotCallABoxLiveThatNobodyIsLeftToSeal` fails on 0.4.0. The first case and its control pass.

**Cost.** None.
