# K20: a third of 3,000 boxes may be rebound in 83 s (open)

**Found by.** The [sum of the deadlines](../../docs/how-it-works.md#the-deadlines-as-a-sum).

**How it shows.** Only in that sum, whose wardens die twice at the worst moments, in a brown-out. `cluster set` warns of it, and names the `budget` that would do.

**Cause.** The beats and polls of 3,000 boxes leave about 150 of a brown-out's 1,000 requests a second, and 2,731 orphans take two each.

**Tried.** No fix. Two simulated incidents at a tenth of the fleet, slots and budget, one of them killing the wardens once, kept the deadline. The full size was not simulated.

**Left to try.** Have survivors poll the roster less often while claims are under way.

**Test.** `theWorstCaseOfThreeThousandBoxesFitsTheDeadlines` in `KnownGapsTest`, expected to fail. It checks the sum, and simulates nothing.
