# F91: `hosts show` said that a box which had exited "has yet to claim it"

**Found by** an independent test of the reports.

**Cause.** The last box to stop stays in the roster, since no warden is left to take it out. The report trusted the roster's heir without looking at its beat.

**Fix.** It reads the heir's beat when the slot has no live owner, and says so if the heir is not running.

**Test.** `FleetReportsTest.aBoxThatHasStoppedIsNotSaidToBeAboutToClaim` fails on 0.4.0. The first case and its control pass.

**Cost.** None.
