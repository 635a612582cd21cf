# A lapse killed an app that waited for its volume

**Found by** an independent test of clients' records (`short-outage-kills-an-app-that-writes`).

**How it showed.** In an outage of 10 s, an app that was storing an upload was killed in place of being frozen. It kept 22 of 48 MiB that it had acknowledged.

**Cause.** A thread that waits for the keeper cannot be frozen, and the guard killed every run whose freeze was not complete. A read of an uncached file had the same effect.

**Fix.** A container with a volume counts as frozen once its freeze is set and the kernel's filter has cut its network. Its threads run no code, and freeze as their calls return. Without that filter it is still killed. [The design](../waiting-for-volumes.md) has more.

**Cost.** None that was seen.

**Test.** `VolumeMountsIT.aProcessThatWaitsForTheBucketDefeatsNeitherAKillNorAFreeze`, whose second half used to expect the kill.
