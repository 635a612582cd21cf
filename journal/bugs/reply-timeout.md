# A start no longer counted against the reply timeout

**Found by** an independent test of the edge (`reply-timeout.js`), before the line was released.

**How it showed.** With a `--reply-timeout` of 20 s, an app that started in 12 s and never answered gave 504 after 33 s. An edge of 0.7.0 took 21 s.

**Cause.** The box's 102, which says that the app has got the request, counted as the app's progress. And a request that had waited in line began with a whole timeout when it was sent.

**Fix.** A box marks its own 102 with `Lamplighter-From-Box`, and the edge does not count that one. An app's own 102 still counts. The time in line is taken off the timeout, but 2 s are always left.

**Cost.** One more header between box and edge, which an edge of 0.7.0 ignores.

**Tests.** `LineTest.theTimeInLineCountsAgainstTheReplyTimeoutButLeavesSome` and `LimitsTest.theWaitForAStartCountsAgainstTheTimeForAReplyThoughTheBoxSaysThatItIsOver`.
