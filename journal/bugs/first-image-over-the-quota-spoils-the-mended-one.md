# A first image that was over the quota spoilt the mended one

**Found by** an independent test of deploys and jobs (`first-image-over-the-quota-spoils-the-mended-one`).

**How it showed.** An app was created from an image with more in its `VOLUME` than the quota. A small image was then refused for the same reason. With a larger quota it ran on a mixture of both images' files.

**Cause.** A copy that was cut short stayed in the folder, and the next one skipped the names that existed. That is right only if the image is the same. A first version has no checkpoint to take the copy back, nor has any version before format 5.
An unmount, an unreadable file, and the death of the keeper or the box left the same remains as the quota did.

**Fix.** The copy is made in a staging folder at the volume's root, which no app can mount, and is renamed into place in one step once all folders are whole. A mount that fails removes the staging folder, and so does the start of the next mount.

**Also considered.** Undoing the copy when it is refused, which misses a crash. Emptying placeholders before filling them, which cannot tell a half-made copy from an app's own folder inside one.

**Cost.** A copy that a crash cuts short begins again. It needs room for one more file while it runs. Remains that 0.7.0 left are still kept, since they cannot be told from an app's files.

**Test.** `SeedingTest.anotherImageFindsNothingOfACopyThatWasCutAtAnyStep` and `FoldersTest.anImageThatDidNotFitLeavesNothingToTheNext`.
