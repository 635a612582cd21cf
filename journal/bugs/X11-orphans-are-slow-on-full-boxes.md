# X10 and X11: orphans are slow to come back on full boxes (open)

**Found by** `deaths-at-peak-starve-the-starts`, `bin/container-fleet small+peak` and `deaths-short`, in which some orphans never came back.

**How it shows now.** On thirty machines every orphan came back, at light load and at 80% of the peak. But the last ones take several times the limit, and a box with a very busy app refuses some of its visitors.
Where the traffic is more than the boxes can carry, some orphans can still be dark when a drill ends. [The runs](../at-the-limits.md).

**Causes that were ended.** [Waiting visitors starved the start](visitors-starve-the-start.md), [the heir was called slow](heir-is-called-slow.md), [the busiest box inherited busy apps](busiest-box-inherits-a-busy-app.md), and [innocent apps were held back](innocent-app-waits-or-is-held-back.md).

**What is left.** Starts get only what serving leaves of a core. When the other boxes' memory is full, orphans still go to a busy box, or to one that must unpack their base layers first.

**Test.** `DeathsAtThePeakTest.aPoolIsLostAtFourFifthsOfThePeak` is expected to fail: its last orphan takes twice the limit. No test shows an orphan that never returns.
