# K3: another program on an app's port got its requests

**Found by** the audit, for a driver. That the holder was checked only once was found by reading.

**How it showed.** A program bound `$PORT` between the box's check that it was free and the app's own `bind`. The example driver took its answer for the app's.

**Cause.** A connection proves only that somebody listens.

**Fix.**
- The example driver's `start` waits until one of the app's own processes holds the listening socket, and the manual asks the same of every driver. A container runtime does it by failing to publish the port.
- The box gives a driver's app its first request only once `list` names it, and notices a crash at the listing every 2 s.
- For commands and drivers, the box remembers which socket it confirmed, and asks the kernel before each request whether that one still has the port (`Listeners`). If not, the app is confirmed afresh.

**What cannot be fixed in the box.** Take two runs. In one a runtime's helper, which is no descendant of the box, listens on the port for the app. In the other a stranger does. The driver prints the same address and lists the app in both, and the kernel shows a
process that the box did not start. Only the driver knows which is which, so its word must be true. A new socket on that port once passed too, if the app was still listed: see [F265](F265-drivers-app-loses-its-port.md).

**Tests.** `DriverIT.aProgramThatTakesAnAppsPortAsItStartsGetsNoRequest`, `GuardedDriverTest.crashIsNoticedWithoutARequest`, `LeftoversIT.aProgramThatTakesThePortOfALiveAppGetsNoRequest`.

**Cost.** One listing for each wake under a driver, and two system calls for each request. Neither was measured.
