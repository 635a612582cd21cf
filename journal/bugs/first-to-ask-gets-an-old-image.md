# An image that 0.7.0 unpacked goes to the first repository that asks

**Found by** its author, while mending shared layers.

**How it shows.** A box is upgraded, and has a private image whose app has not started there since. A customer who knows that image's digest names it in a repository of its own, and gets it.

**Cause.** 0.7.0 did not record [where an image came from](known-digest-opens-a-private-layer.md), and its apps must start without a registry. So the first app that is pinned to the digest is believed. Any other repository must then show that it has the image, which needs its registry.

**Rejected.** To ask the registry first, and believe the app only if that is down. The stranger chooses whether its registry is down.

**Also rejected.** To believe only an app whose look-up has read the manifest. A reference with a digest needs no look-up, and a manifest is hardly more secret than its digest.

**Left to try.** Believe only a version that has served. It has had the image already, and a stranger's cannot serve without it. `Versions` stores that fact, but it reaches neither a run's order to the guard, nor a standing heir, which learns of images from beats.
With starts alone believed, every heir would download its old images again after the upgrade, and a planned move would need the registry. This was read, and not built.

**Test.** `ImageStoreTest.andIsNotGivenToAStrangerWhoAsksFirst` is expected to fail.
