# Usage misses an import into a sleeping app (fixed)

**Found by** an independent test of hosting, on 0.7.0, as `usage-misses-an-import`.

**How it showed.** After 40 MiB were imported into a sleeping app, `volume_bytes` stayed at 6 until the app woke.

**Cause.** A box reports only the size of a volume that it has open. An import or a restore leaves the volume closed, and often no box takes part in it.

**Fix.** Once the edit is made, the command reads the size from the head, and gives it to the slot's owner in an order (`Order.RecordVolumeSize`). An owner whose app has loaded the volume since then ignores that.
The order needs format 5. Before that, or if the owner dies with the order waiting, the size is still recorded only at the next wake. The edit stands whatever comes of this order, so its failure fails no command.

Two other ways were not built. With the size in the edit's own order, an import that then failed would be billed. And a box that loaded the volume to measure it would fetch its whole index, and would not know when the command had made the edit.

**Cost.** A restore or an import makes one more read of the head and waits for one more order.

**Test.** `EditsTest.aSleepingAppsOwnerIsToldTheSizeAfterAnImportOrARestore`.
