# A throttled warden sealed a dead box 2 s late (fixed, where an edge finds the box silent)

**Found by** CI, in `StormOfSavesTest.norDoAppsThatWriteLargeFilesWithoutPause` at its seed, 7.

**How it showed.** Three rebinds in the storm took 9.88, 9.34 and 8.94 s. Their mean was 9.39 s, against 7.73 s without the storm, and the test allows 1 s more.
The test passed at 63c0c8b3, and no sealing code had changed since. Of 60 seeds between 1 and 72 that reached this assertion, 1 failed it at that commit and 3 before this fix.
Over the last 49, the means were 7.96 s in the storm and 8.12 s after it at that commit, and 7.87 and 8.08 s before this fix. So other changes had only moved the timings of seed 7.

**Cause.** A listing does not show the lease that a beat states, so a warden assumes the one that it would state itself. The storm had throttled both wardens, which stated 20 s, but not the dead box, which stated 7.2 s.
So they expected its next beat after 6 s, and not after 1.5 s. The last beat landed at 126.2 s, the wardens began to probe at 132.6 s, and the grace ended with the seal at 135.7 s. The lease had ended at 133.4 s.

**Fix.** A throttled warden reads a beat as soon as an edge says that its box does not answer (`Sealer.hasDoubtfulLease`). It then knows the lease. Backups defer as they do for other reads.
`SealRule` is unchanged: a seal still waits for the stated lease, by both clocks, and for the grace. At seed 7 the means are now 7.65 s in the storm and 7.74 s after it. The other seeds were not run again.

**Not built.** To read every beat that is late by the usual period. In a real brown-out all are, so that would add a read for each beat when the bucket has least room (rule 27).
So if no edge reports the box, a throttled warden still seals it that much later.

**Cost.** For a dead box, the read that its seal needs is made sooner. For a living box that an edge cannot reach, a throttled warden makes a read or two for each report.

**Tests.** The storm's test is unchanged. `ThrottledWardenTest` throttles the wardens alone, on eight seeds. Its rebinds took 8.64 to 9.48 s without the fix, and 7.72 to 8.12 s with it. Their mean must be under the lease and 1 s, which is 8.2 s.
Its first draft killed the box as the last throttle ended, and one seed took 8.4 s with the fix. It now lets the wardens' retries end first.

**Also seen.** In both builds, 12 of the 72 seeds fail an earlier assertion of the storm's test, that there are 80 volumes before the storm. The eleven from seed 13 on have 76 to 79.
The test awaits only every tenth `apps set` before it starts the traffic. At seed 14, the four apps without a volume were among the last ten, and their commands ended after the traffic had begun.
They seem to have woken under their old definition, and `apps set` is only for the next run. So that is a race in the test's set-up, which now awaits every set. Seeds 7 to 36 then passed the whole test.
