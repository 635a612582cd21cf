# F39: `recover` reported lost state that never existed

**Found by** an independent test of recovery.

**Cause.** An import makes its slots side by side, so an interrupted one leaves gaps. `recover` checked every slot up to the last that it saw, and called each gap a loss.

**Fix.** A missing slot is lost only if the roster, a row or a later slot that was claimed shows that it was in use. The others are neither reported nor opened.

**Test.** `RecoveryTest.slotsThatAnInterruptedImportNeverMadeAreNotLost` fails on 0.4.0. The first case and its control pass.

**Cost.** None.
