# F15: a slow kill came with no freeze

**Found by** an independent test of apps and drivers.

**How it showed.** A driver's `kill` took 9 s of the 10 s allowed. When the agent died, or the lease lapsed while the app was starting, two copies ran for 3 to 8 s.

**Cause.** Only a lapse of a running app called `freeze`. Every other path went straight to `kill`, and an app that was being killed was never frozen.

**Fix.** A freeze comes before every kill, and a lapse freezes an app whose stop awaits its listing. The dead man's switch freezes first too, and is told the apps' names as they come and go, since `list` may also take 10 s.

Two more faults of the same path were found by reading. A daemon may finish a start whose call was killed, so such an app must stay unlisted for 2 s. And a listing over 1 MiB was cut and taken for whole; it is a failure.

**Tests.** In `GuardedDriverTest`: `appIsFrozenBeforeAKillThatTakesItsTime`, `lapseFreezesAnAppWhoseStopIsNotYetConfirmed`, `startThatADaemonFinishesAfterItsCallWasKilledIsEndedToo` and `listingThatIsTooLongToReadConfirmsNothing`.
`DriverIT.appsAreFrozenWithoutAListingWhenAgentAndGuardAreKilledTogether`. In the case the old copy stopped 6.1 s and 1.3 s before the new one began.

**Cost.** One more call for each kill, and 2 s after a start that was killed.
