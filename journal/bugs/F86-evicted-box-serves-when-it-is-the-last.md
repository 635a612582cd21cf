# F86: an evicted box served again without `undrain`, when it was the last one

**Found by** an independent test of the runbook.

**Cause.** Two promises contradicted each other. The requirements have every hostname owned while any box lives; the manual and the command said that a drained box stays empty until `undrain`.

**Decision.** The requirements win, so the behaviour stays. The commands and the manual now say that the last box serves even if it is drained. To keep a box from serving at all, stop it.

**Test.** `FleetReportsTest.theLastBoxServesThoughItWasEvicted` holds the behaviour, and passes on 0.4.0 too. The first case asks for the opposite, and fails by this decision.
