# F72: `recover` failed on a beat that held another box's body

**Found by** an independent test of recovery.

**Cause.** A beat is written to the key that its *body* names. Operators read one key, and so wrote the bar to another. Wardens already took such a beat for corrupt.

**Fix.** `Beat.decode(box, body)` holds that rule for wardens, operators, and a box that claims its name, which had the same mistake.

**Test.** `RecoveryTest.aBeatUnderAnotherNameIsMerelyCorrupt` fails on 0.4.0. The first case and its control pass.

**Cost.** None.
