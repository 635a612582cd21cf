# A mirror that hung was awaited at every step

**Found by** an independent test of a greedy customer, as a lead (`probe-mirrors`).

**How it showed.** With a mirror that accepted requests and never answered, an app took 112 s from its creation to its first answer. Its registry was well.

**Cause.** Each lookup and each fetch began at the mirror, and gave it all of its patience: 20 s for a lookup, and 60 s for a fetch.

**Fix.** A manifest is awaited for 5 s before the next endpoint gets its first try. If the others fail, the slow one is asked again with full patience, since a cache may be slow just because its registry is down.
The box remembers for ten minutes which hosts kept it waiting, and asks them last. An answer clears that.

**What stays.** A mirror that sends manifests and hangs on a layer is awaited for 60 s, once in ten minutes. A cache may fetch a whole layer before it sends a byte.

**Cost.** After one slow manifest, a box fetches from the registry and not from its mirror for up to ten minutes.

**Tests.** In `RegistrySettingsTest`, `aMirrorThatHangsIsAwaitedOnceAndNotForEachStep` and `aSlowMirrorIsAskedAgainIfItsRegistryFails`.
