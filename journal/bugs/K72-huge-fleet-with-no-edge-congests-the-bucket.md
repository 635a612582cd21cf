# K72: a huge fleet with no edge congests the bucket (open)

**How it shows.** Near 10,000 boxes on the default `budget`, leases lapse on a healthy bucket unless an edge is running. It has been [simulated](../additive-lease.md#ten-thousand-boxes) at a tenth of that size and budget.

**Cause.** The beats alone take most of the budget. Without an edge, each box also reads the roster and checks its bindings itself.

**Narrowed.** Boxes [no longer rush onto warden duty](../short-of-cpu.md), and a throttle slows their reads of the edges' reports. At a twentieth, 9 leases of 500 lapsed in 110 s, 8 of them in the first 20,
with three boxes on duty. Before, one lapsed every four seconds without end, with up to 70 on duty. The bucket still throttles, since the roster's polls fill what the beats leave.

**Test.** `aHugeFleetThatLosesItsEdgesStaysWithinItsBudget` in `KnownGapsTest`, at a twentieth, expected to fail.
