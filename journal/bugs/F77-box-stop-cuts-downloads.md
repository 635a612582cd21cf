# F77: SIGTERM cut downloads within `--drain-timeout`

**Found by** an independent test of HTTP.

**How it showed.** Downloads of 9 s were cut when their box stopped, though not every time.

**Cause.** When the app closed, Netty read all that the kernel held, whatever the back-pressure. The request then counted as over, and the box exited half a second after leaving, with megabytes unsent.

**Fix.** A box that has left stays until its edges have acknowledged everything, for up to `--drain-timeout` more. A connection to an app has a fixed receive buffer, which bounds what one close can
put in memory. An edge reads the reply of a box that has gone until no more of it comes, where it used to cut it at once.

**Other options.** Keeping the request open until delivery would hold up the app's move for a slow client.

**Test.** `ReplyEndingsIT.aBoxThatHasLeftStaysUntilItsEdgeHasTheWholeReply` stops the edge with a signal, so no race decides it. Also `SlowClientTest.aDrainWaitsForWhatTheKernelStillHolds` and `whatAnAbandonedBoxHasSentStillArrives`.

**Cost.** A box whose edge has lost power exits up to `--drain-timeout` later; its apps have moved by then. A dead box's streams are cut up to 2 s later.
