# K34: at 3,000 boxes, a storm of commits stretches leases and times out (open)

**Found by.** The simulator; see [the request budget](../request-budget.md).

**How it shows.** At a tenth of the fleet and of the budget, with 600 commits a second for 60 s, 30 of 300 boxes stated a longer lease and 3,472 of 33,912 commits timed out.
With 150 a second it was 3 boxes, and 249 of 9,612.

**Cause.** By reading: beats and polls take about half of the budget. A box's reserve of one commit in 4 s is then over half of its fair share, so the fleet has little to give back, and throttles that persist stretch leases.
A box at that reserve with several busy slots leaves one waiting past the 20 s.

A trace at 600 a second adds a second cause. A box's first commit costs about six requests, since it also tests the store and reads the roster twice. All boxes pay that at once, and then at their reserve.
Of 2,941 time-outs in 60 s, 2,503 came by the 32nd second, and then fell to about one a second.

**Left to try.** Test the store once soon after joining, or take the answer from the check at start-up. That would leave the rest.

**Tried.** No fix. A lower reserve would spare the leases, and time out more commits.

**Test.** `aStormOfCommitsStretchesNoLeaseInALargeFleet` in `KnownGapsTest`, expected to fail.
