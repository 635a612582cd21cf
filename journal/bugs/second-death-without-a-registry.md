# A second death while the registry is down leaves apps dark

**Found by** the first run of the container fleet's variant `no-registry`. **Open.**

**How it shows.** Three of five boxes died, 40 s apart, with the registry frozen. All 9 orphans of the first death were back within 8.5 s. Of the other 22, nine never were.

**Cause.** An image is on its app's box and on one standing heir. When either dies, the next heir can only get it from the registry.

**Not tried.** A second standing heir would double the disk that heirs keep, and put the trouble off by one death. Layers could also be kept in the bucket.

**Test.** `StandingHeirsTest.anAppOutlivesTwoBoxesWhileTheRegistryIsAway`, which is expected to fail.
