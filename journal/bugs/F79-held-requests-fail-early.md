# F79: held requests failed before `--hold-timeout`

**Found by** an independent test of HTTP.

**How it showed.** They got 504 at `--reply-timeout`, or 503 after one failed dial.

**Cause.** The clock for a reply ran while the request was held. The 10 s for a box to take a connection were counted from the start of the hold.

**Fix.** Each clock starts with its own phase.

**Test.** `LimitsTest.theTimeForAReplyDoesNotRunWhileTheRequestIsHeld` and `ProxyTest.theTimeThatABoxHasToTakeAConnectionBeginsWithTheFirstDial`.

**Cost.** None.
