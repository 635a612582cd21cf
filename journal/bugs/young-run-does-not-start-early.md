# An app that has only just started does not start early (partly open)

**Found by** the container fleet, with a death every 15 s.

**How it shows.** An app that takes 6 s to start is orphaned twice in 12 s. The second time it is dark for 13 s, where its target is 11 s, though its heir has its image and an idle core.

**Cause.** A run started early only if the last one had been ready for a lease, or [a harmful app could kill heirs](../early-runs.md#harmful-apps) that are in no chain of deaths. Balancing makes young runs too.
On 30 machines, 41 of 722 orphans met this at light load, and 26 of 774 at the peak.

**Fixed after moves, and amid other deaths.** A version that has run for a lease [stays known as harmless](../starts-on-an-heir.md#early-runs-for-all) through a handover, and through a failover in which it could start early.
The tests are `DeathAmidMovesTest.itsTakerDiesJustAfterIt` and `StandingHeirsTest.anOrphanThatHasJustFailedOverStartsEarlyAgainAmidOtherDeaths`.

**Cost.** Two numbers for each app in a beat.

**Open.** An app that has just woken or been deployed has no such record. And if its box and its heir are the only two that die, it is a suspect, which never starts early.
`StandingHeirsTest.aSlowStartIsHiddenInTheLeaseAtASecondDeathToo` shows the second, and is expected to fail.
