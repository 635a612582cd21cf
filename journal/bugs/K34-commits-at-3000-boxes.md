# K34: at 3,000 boxes, a storm of commits stretches leases and times out (open)

**Found by.** The simulator; see [the request budget](../request-budget.md).

**How it shows.** At a tenth of the fleet and of the budget, with 600 commits a second for 60 s, 30 of 300 boxes stated a longer lease and 3,472 of 33,912 commits timed out.
With 150 a second it was 3 boxes, and 249 of 9,612.

**Cause.** By reading: beats and polls take about half of the budget. A box's reserve of one commit in 4 s is then over half of its fair share, so the fleet has little to give back, and throttles that persist stretch leases.
A box at that reserve with several busy slots leaves one waiting past the 20 s.

**Tried.** No fix. A lower reserve would spare the leases, and time out more commits.

**Test.** `aStormOfCommitsStretchesNoLeaseInALargeFleet` in `KnownGapsTest`, expected to fail.
