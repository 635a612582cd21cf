# A box that shuts down gives an app to a slow taker, though its standing heir has the image (open)

**Found by** an independent test of planned moves, by reading, and shown in the simulator.

**How it shows.** A box gets SIGTERM, and a taker's fetch makes progress but outlasts `--prepare-lead`. The app then moves, and is dark until the image has come.

**Cause.** A planned move picks its taker by load. Wardens turn to the standing heir only when the taker's beat says that it has failed (`Spills.findAnotherTaker`), and a slow fetch never fails.

**Rejected.**

- To send a shutdown's apps to their standing heirs at once. They now fill boxes that have come back empty, so that a rolling restart moves each app once.
- To have a taker call any long fetch a failure. An app with no standing heir would begin again on another box, and lose what had been fetched.

**Left to try.** At half its lead, the owner could name in its beat the slots that still wait and have a standing heir that is ready. Wardens would send them there.

**Test.** `PreparedTakersTest.soDoThoseOfABoxThatMustStopBeforeItsTakerIsReady`, expected to fail.
