# F182: a driver's failed `start` left its app running for good

**Found by** an independent test of apps and drivers.

**How it showed.** Something other than the box killed the call, the daemon finished the start 1.2 s later, and the slot moved. Two copies ran for all of the 20 s that were watched.

**Cause.** The 2 s in which an app may still appear were kept only when the box had killed the call. And the regular listing was searched for apps that were missing, never for strangers.

**Fix.** They are kept after every failed start. A listed app that is no run is killed as a leftover, which also bounds a start that comes later still. That is not done without a lease, when the app may be a twin's.

**Tests.** `GuardedDriverTest.soIsOneWhoseCallFailedByItself` and `andOneThatAppearsLongAfterItsRunWasGivenUp`.

**Cost.** A failed start is reported 2 s later. `list` is called every 2 s even when every app sleeps.
