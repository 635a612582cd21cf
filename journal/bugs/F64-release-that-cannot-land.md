# F64: a slot stays closed behind a release that cannot land

**Found by** an independent test of the core, on a path that dropped large requests.

**How it showed.** A drained box closed its slot, and its release got no answer. It went on beating, and the slot was dark for all 109 s that it was watched.

**Cause.** The box may not serve again once a release is sent, and no heir may claim from a member. Nothing ended that.

**Fix.** If a slot's apps stopped 30 s ago, and beats and reads have worked all that time, the box kills its apps, seals itself and joins again. The case is dark for 31 s.

Calling the box unwell would not do, since that only asks for more releases. With 15 s it ended the box in an older test, whose release lands after 25 s.

If no box can write bindings, as under a wrong policy, heirs turn unwell, are emptied, and would end themselves one after another. So a box whose claim hangs closes no slot, unless it is shutting down.

That left a gap, which the second test below met with 6 of 16 seeds. Once most boxes are unwell they all count as fit, the wardens levelled the load among them, and the few that had no claim to hang closed
their slots. So nothing is rebalanced while unwell boxes count as fit. The test then passed with 30 of 30 seeds.

**Tests.** `UnwritableBindingsTest.aBoxWhoseReleaseCannotLandMakesWayForTheHeir` and `whenNoBoxCanWriteABindingOnlyTheDeadBoxsSlotsGoDark`.

**Cost.** Every app of that box restarts. A box with a hanging claim serves on, and a `drain` of it times out; `evict` ends it.
