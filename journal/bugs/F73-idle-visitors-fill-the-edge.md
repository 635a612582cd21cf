# F73: one app's idle visitors filled an edge

**Found by** an independent test of HTTP.

**How it showed.** With 200 idle connections at an edge that takes 200, other apps got 503.

**Cause.** Only requests had shares.

**Fix.** In a full relay the longest idle connection gives way to a newcomer. It is sent a refusal first, so a request that crosses the close is known to be unseen.

**Other options.** Charging idle connections to their last app would refuse that app's new visitors at an idle edge, and behind a terminator they belong to no app. Not built.

**Test.** `LimitsTest.theLongestIdleConnectionGivesWayToANewcomerAndIsToldSo`.

**Cost.** Those visitors connect again.
