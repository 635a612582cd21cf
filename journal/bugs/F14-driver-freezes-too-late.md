# F14: a driver froze many apps too late

**Found by** an independent test of apps and drivers.

**How it showed.** A two-core box with 400 apps under the example driver lost the bucket. Up to 18 of the 20 that were watched ran on two boxes, for 10 to 19 s.

**Cause.** The guard allowed 1 s for any number of apps, and made all its calls at once. Each overran its limit and was killed before it had frozen anything.

**Fix.** Calls take turns, 16 freezes at once and before all else (`DriverCalls`). The time allowed follows from the number of apps and from timed rehearsals (`FreezeTiming`). The guard asks for a lease that has room for it,
starts no app until it has that, and calls the box full when the longest lease would not do. Witnessed leases grow likewise, and a box that outgrows them does without. A freeze of the example driver also became quicker: 42 ms before,
26 ms after dropping most imports, and about 5 ms less without `signal` (means of 40 calls, load average 20). The example lowers its apps' sessions, so that busy ones do not delay the calls.

| option | why not |
|---|---|
| One call that freezes every app | Existing drivers lack it, and one written as a shell `case` exits 0 for a verb that it does not know. |
| The guard marks what `start` starts, and signals that itself | It misses a daemon's containers, and would freeze a daemon that `start` happened to launch. |
| Time `list` instead | It says nothing of `freeze`. |
| Time one freeze, and assume that calls do not overlap | Safe, but a driver that takes 150 ms would be held to about 40 apps however many cores it has. |
| Always assume the documented 1 s for a round | It is used until there is a timing, and allows 176 apps. A slower driver would go unnoticed. |

**Tests.** `GuardedDriverTest.manyAppsAreFrozenSixteenAtATimeAndSoonEnough` and `boxKeepsNoMoreAppsThanItsDriverCanFreezeInTheLongestLease`, `GuardedAppsTest.startWaitsForALeaseThatIsLongEnoughToFreezeItToo`, and the simulator's `SlowFreezeTest`.
Each fails with its part of the fix taken out.

The case passed twice, with 7.4 s and 7.8 s to spare. **It did so by running fewer apps.** The machine's load average was 30 to 60, a round took 400 to 700 ms, and the box held itself to between 128 and 192 apps by putting idle ones to sleep.

**Cost.** With over 16 apps awake under a driver, the lease and so a failover are longer, up to 20 s; the box may hold fewer than `--max-awake`; and 16 apps pause for a round every five minutes. A driver that slows to less than half its
timed speed between two rehearsals can still be late. Nothing can bound another program's time.
