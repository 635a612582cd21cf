# A restore into another bucket replaced the source's volumes

**Found by** an independent test of the operator's tools (`going-back-after-a-restore-elsewhere-loses-files`).

**How it showed.** The source was recovered, as its halt advised. Its app had Tuesday's state and Monday's files.

**Cause.** The new cluster inherited `volume-bucket`, and restored onto the volumes there.

**Fix.** It keeps its volumes in its own bucket, and says so. It inherits only if the source cannot be read and `--source-is-gone` is given, since nothing else could then reach the newer files.

**Not built.** New volumes in the shared bucket, where each cluster would list the other's as orphans.

**Cost.** The operator sets a new `volume-bucket`, and the restored volumes stay in the cluster's own.

**Tests.** `WhoseVolumeTest.aRestoreElsewhereLeavesTheVolumesOfAFleetThatCanBeRecovered`.
