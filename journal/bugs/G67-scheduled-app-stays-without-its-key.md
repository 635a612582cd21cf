# G67: a scheduled app stays on a box without its key

**Found by** an independent test of definitions and deploys.

**How it showed.** An hourly job failed once on a box that lacked its key. It neither ran nor moved.

**Cause.** One failed start dropped the wake, and a move needs two.

**Fix.** The wake of an app that runs unasked is owed until a run is ready. A box that gets such an app for its failed starts wakes it, however long those took. A job that exits with status 0 before it listens has had its wake, or it would do its work again and again.

**Cost.** A scheduled app that starts nowhere is tried every 32 s, as an always-on one is.

**Test.** `JobTest.aRunThatTheBoxCouldNotStartIsNoTryAndAsksForAnotherBox`, and `UnaskedWakesTest.soIsOneForWhichTheLastBoxCouldNotStartTheApp`. The script is `deploys/scheduled-app-stays-on-a-box-without-its-key`.
