# F42: `evict` after a timed-out `drain` exited 0 while hostnames had no owner

**Found by** an independent test of the runbook.

**Cause.** The command waited for the slots of which the box was the *heir*. The earlier drain had already given those other heirs, so it waited for none.

**Fix.** It also reads the bindings of slots that may not be with their heirs, as `status` does, and waits for those that the box owns. A released slot does not say who
released it, so a repeated command waits for all of those. The first version did this survey before it barred the beat, which delayed the eviction by the time to read a thousand bindings.

**Test.** `FleetReportsTest.evictAfterADrainThatTimedOutWaitsForTheNewOwners` fails on 0.4.0. The first case and its control pass.

**Cost.** One read of each beat. The count of slots that moved leaves out those that moved before the command saw them.

**Elsewhere.** An independent test of the operator's tools later saw `drain` exit 0 for a box that had restarted, while the hostnames of its earlier, unconfirmed life were dark. It waits for those too:
`RideOutTest.aDrainWaitsForTheHostnamesOfTheBoxsEarlierLife`.

**Without the fix,** as an independent review ran it. In `aDrainWaitsForTheHostnamesOfTheBoxsEarlierLife` the drain ends too soon.
