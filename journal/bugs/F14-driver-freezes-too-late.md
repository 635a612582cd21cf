# F14: a driver froze many apps too late

**Found by** an independent test of apps and drivers.

**How it showed.** A two-core box with 400 apps under the example driver lost the bucket. Up to 18 of the 20 that were watched ran on two boxes, for 10 to 19 s.

**Cause.** The guard allowed 1 s for any number of apps, and made all its calls at once. Each overran its limit and was killed before it had frozen anything.

**Fix.** Calls take turns, freezes before all else, eight for each core and 48 at most (`DriverCalls`). Each round is allowed the 1 s that the driver's contract gives a call (`FreezeTiming`). The guard asks for a lease that has room for all rounds,
starts no app until it has that, and calls the box full when the longest lease would not do. Witnessed leases grow likewise, and a box that outgrows them does without.

A freeze of the example driver also became quicker: 42 ms before, and 26 ms after dropping most imports (means of 40 calls, load average 20). It lowers its apps' sessions, so that busy ones do not delay the calls.

## The design that lost

"Freeze a driver's apps in time, whatever their number, the log or the disk" (d6d2d99) measured instead. It froze and thawed 16 serving apps now and then, and allowed each round twice the median. An independent test of that change found:

| what | cause |
|---|---|
| Two copies ran for 6 s | A rehearsal's freeze kept its longer time limit when the lease ran out. |
| One slow call got 32 of 48 sound apps killed | One timing was believed, and the apps that no longer fitted were given up. |
| A ride-out froze all 22 apps until the bucket was back (F123) | A timing outgrew a short lease, which takes a beat to grow. |
| In a ride-out a 33rd app never woke (F122) | It waited for that lease. |

The first three came from an estimate that changes while apps run, so the estimate went. For the last, a driver's box under `ride-out=on` states the longest short lease from the start, and takes only the apps that fit in it.

| other option | why not |
|---|---|
| One call that freezes every app | Existing drivers lack it, and one written as a shell `case` exits 0 for a verb that it does not know. |
| The guard marks what `start` starts, and signals that itself | It misses a daemon's containers, and would freeze a daemon that `start` happened to launch. |
| Time `list` instead | It says nothing of `freeze`. |

## Tests and cost

`GuardedDriverTest.manyAppsAreFrozenARoundAtATimeAndNoneBeforeItIsDue`, `GuardedAppsTest.startWaitsForALeaseThatIsLongEnoughToFreezeItToo`, the simulator's `SlowFreezeTest`, and
`DriverIT.aBoxThatRidesOutOutagesStatesBeforehandTheShortLeaseThatItsAppsMayNeed`.

The case passes, and **does so by running fewer apps**: the two-core box holds itself to 176 by putting idle ones to sleep.

With more than a round of apps under a driver, the lease and so a failover are longer, up to 20 s. A box of under six cores holds fewer than 500 apps, however quick its driver is. Under `ride-out=on` its short lease is 10 s for 1.5 s,
and it holds 288 at most. A driver that breaks its 1 s is still late: nothing can bound another program's time.
