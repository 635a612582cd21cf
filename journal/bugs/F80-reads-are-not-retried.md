# F80: `retry-reads` missed some deaths

**Found by** independent tests of HTTP and of witnesses.

**How it showed.** Reads failed if the box died by its guard, or if they had had only a 103.

**Cause.** The dying box answered 502 itself, which an edge takes for the app's failure. And a 103 counted as the start of the reply.

**Fix.** A box that loses an app's slot closes the edge's connection, as its death would. When an app's connection ends with no reply, the box [asks its guard](F45-killed-apps-reply-looks-whole.md) before it answers,
so a dead guard is noticed first. An interim reply [stops at the edge](F10-early-hints-swap-replies.md), and begins nothing.

**Test.** `ReplyEndingsIT.whenTheGuardDiesABegunReplyIsCutOffAndAReadGoesToTheNextOwner` and `RequestGateTest.replyCaughtByALapseIsDroppedAtTheSeal`. In the cases, 0 of 288 and 0 of 10 reads failed.

**Cost.** Those 502s are counted by the edge, not the box.
