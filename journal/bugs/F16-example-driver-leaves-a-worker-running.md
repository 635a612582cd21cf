# F16: the example driver left a worker running

**Found by** an independent test of apps and drivers.

**How it showed.** After a drain, an app's worker ran for 17 s beside the next owner.

**Cause.** The driver took an app for running while a lock that it inherited was held. A worker that was started with its descriptors closed did not hold it, so the app was unlisted as soon as its first process exited.

**Fix.** It marks the app's processes through their limit on file locks, as the guard does for a command, and looks for the mark. Asking whether the process group still exists was rejected: zombies count as members, a reused id could be a stranger's, and `setsid` escapes it.

**Test.** `DriverIT.aWorkerThatOutlastsItsAppsFirstProcessIsKilledBeforeTheStopIsConfirmed`. The case and its control pass.

**Cost.** Each call looks at every process of the machine. Records of the earlier driver mean nothing to this one, so it must be replaced on a box that is drained.
