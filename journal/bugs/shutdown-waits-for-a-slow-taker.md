# A box that shuts down gave an app to a slow taker, though its standing heir had the image

**Found by** an independent test of planned moves, by reading, and shown in the simulator.

**How it showed.** A box gets SIGTERM, and a taker's fetch makes progress but outlasts `--prepare-lead`. The app then moves, and is dark until the image has come.

**Cause.** A planned move picks its taker by load. Wardens turn to the standing heir only when the taker's beat says that it has failed (`Spills.findAnotherTaker`), and a slow fetch never fails.

**Rejected.**

- To send a shutdown's apps to their standing heirs at once. They now fill boxes that have come back empty, so that a rolling restart moves each app once.
- To have a taker call any long fetch a failure. An app with no standing heir would begin again on another box, and lose what had been fetched.

**Fix.** At half its lead, the owner names in its beat the taker of each slot that still waits, if the slot's standing heir is ready. Wardens send the slot there, and to no other box.
An app with no such heir, or one with no room, still moves to its taker when the lead is over, since its box is about to be killed.

**Test.** `PreparedTakersTest.soDoThoseOfABoxThatMustStopBeforeItsTakerIsReady`.
