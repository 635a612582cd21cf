# F235: `drain` waited for as long as the other boxes' probation

**Found by** reading `Placement`, and shown in the simulator. It was not tried on real processes.

**How it showed.** The only box that could take the slots had been sealed several times. `drain` timed out, and the drained box served on.

**Cause.** A drained box gave its slots only to a fit one. A probation once lasted four minutes at most, and can now last for 34 hours.

**Fix.** If no box is fit, a drained box's slots go to those on probation, as they would if it were stopped or evicted. Unwell boxes get none.

**Test.** `ProbationTest.soDoesADrainedOneThoughNotToOneThatIsUnwell`.

**Cost.** If that box fails again, the slots fail over, back to the drained box if there is no other.
