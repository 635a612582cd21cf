# K55: a second disowning takes back the first

**Found by** an independent tester, with real processes.

**How it showed.** An heir's claim landed unanswered, and it disowned it. Its next claim was lost, and disowned too. No other box took the slot.

**Cause.** A beat lists one generation for each slot, and it had to equal the binding's.

**Fix.** It covers that box's lower generations too. The box only ever claims above it. The simulator's and the drill's checkers read beats the same way.

**Tests.** `WriteTroubleTest`; `disown.pml` holds with the wider rule.
