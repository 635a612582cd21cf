# F144: a thaw was starved by the apps that it had thawed

**Found by** an independent test of apps and drivers.

**How it showed.** After an outage of 20 s, a two-core box took 15 to 20 s to thaw 100 or 170 busy apps under the example driver. It killed two or three healthy ones, because their `thaw` overran its second.

**Cause.** The guard raised its session for freezes only. A thaw has the same limit, and competed with every app that was already running.

**Fix.** The session stays raised until the last thaw has ended (`DriverCalls`). Trying a late thaw again was rejected: the apps would stay dark for as long, and a freeze that follows may wait for only one round of thaws.

**Test.** `DriverIT.aThawOutranksTheAppsAsAFreezeDoes`. The case passes with 100 and with 170 apps, and no thaw fails.

**Cost.** The driver's calls outrank the agent until the apps are thawed. The agent kept its lease in both runs; its requests' delay was not measured.
