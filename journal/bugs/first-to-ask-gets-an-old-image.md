# An image that 0.7.0 unpacked goes to the first repository that asks

**Found by** its author, while mending shared layers.

**How it shows.** A box is upgraded, and has a private image whose app has not started there since. A customer who knows that image's digest names it in a repository of its own, and gets it.

**Cause.** 0.7.0 did not record [where an image came from](known-digest-opens-a-private-layer.md), and its apps must start without a registry. So the first app that is pinned to the digest is believed. Any other repository must then show that it has the image, which needs its registry.

**Rejected.** To ask the registry first, and believe the app only if that is down. The stranger chooses whether its registry is down.

**Test.** `ImageStoreTest.andIsNotGivenToAStrangerWhoAsksFirst` is expected to fail.
