# A known digest opened a neighbour's private layer

**Found by** an independent test of containers and their images.

**How it showed.** In `known-digest-opens-a-private-layer`, a customer's manifest listed the digest of another's layer, and its app read that layer. Its registry was never asked for it. By reading, the same held for a whole image that was named by its digest, and for a finished download from another repository of the same registry.

**Cause.** The store gave out whatever it had under a digest.

**Fix.** The folder of each layer and image records the repositories that have shown that they have it (`Origin`). A registry must first send the bytes, since a customer's own would answer yes to any question. After that, its answer to a `HEAD` counts for its other repositories. The record is on the disk, so a wake, a restart and a standing heir's failover ask no registry. Standing heirs now keep an image for each repository, and not for each digest.

| option | why not |
|---|---|
| A `HEAD` alone | The customer's registry lies. |
| Every repository sends every layer | A hundred sites in one registry would download their common base a hundred times, which sharing was made to end. |
| A store for each repository | The same, and a hundred copies on the disk. |

**Cost.** One `HEAD` for each shared layer, the first time that a repository uses it on a box. One download for each further registry. A layer that 0.7.0 unpacked is downloaded once more, unless an image that has it has run since the upgrade.

**Left.** [An image that 0.7.0 unpacked has no record](first-to-ask-gets-an-old-image.md).

**Tests.** `OriginsTest`, `ImageStoreTest.anImageThatAnEarlierReleaseUnpackedNeedsNoRegistry` and `OrphanStartsTest.aStandingHeirAsksEachRepositoryOfOneBuild`.
