# A slow app's backlog took far longer than ten seconds

**Found by** an independent test of the edge (`slow-backlog.js`), before the line was released.

**How it showed.** 900 visitors woke an app whose answers took from 0 to 2 s, or from 0 to 8 s. The last reached it 14 s or 17 s after the first.

**Cause.** The window widened quickly only while no answer came at all. Once answers trickled in, it let about 55 requests a second go, however long each had taken.

**Fix.** A busy box answers roughly in order. So a request stops counting against the window once another has been answered that was let go 250 ms later. Its own answer then does not end a silence either.
The two cases now take 5.2 s and 3.8 s, in one run.

**Also tried.** Without that last rule, 1,750 of 2,000 were sent within 11 s in `LineTest`, against 777 before the fix and all with it.
A least pace was not tried again, since it had [failed bystanders](../waiting-at-the-edge.md).

**Cost.** None was seen. In one run of `bench/overload/orphans`, at a load of about 60, the last orphan was dark for 34 s. The bystanders lost no request, and waited 2.8 s at most.
The run without the fix did not finish on a saturated machine, so the figures to compare are the earlier ones of that page.

**What is left.** Answers of 0 to 0.4 s overtake little. 900 of those took 10.6 s, and a longer backlog of that kind would take more.

**Test.** `LineTest.norDoAnswersThatTrickleIn`.
