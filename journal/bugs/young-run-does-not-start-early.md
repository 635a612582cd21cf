# An app that has only just started does not start early (open)

**Found by** the container fleet, with a death every 15 s.

**How it shows.** An app that takes 6 s to start is orphaned twice in 12 s. The second time it is dark for 13 s, where its target is 11 s, though its heir has its image and an idle core.

**Cause.** A run starts early only if the last one had been ready for a lease, or [a harmful app could kill heirs](../early-runs.md#harmful-apps) that are in no chain of deaths. Balancing makes young runs too, which is one reason why it [prefers quick starts](../many-deaths.md).

**Not tried.** Counting from the launch, which would cover slow starts. Or carrying the age through a planned move, whose last run harmed no box.

**Test.** `StandingHeirsTest.aSlowStartIsHiddenInTheLeaseAtASecondDeathToo`, which is expected to fail.
