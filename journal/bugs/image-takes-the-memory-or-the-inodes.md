# An image could take the box's memory, or evict every unused image

**Found by** an independent test of containers, and by the author of shared layers.

**How it showed.** A layer with a pax header of 2.5 GiB put an idle neighbour to sleep. An image of millions of empty files evicted every unused image before it was refused (X16).

**Cause.** The tools that unpack had no limit on memory, and an image's limit counted only bytes.

**Fix.** Each of those tools may have 256 MiB of data, and umoci 768. An image may have a million files, and no more than half of the disk's inodes. That is checked before anything is evicted for it, and after each layer.

**Cost.** The limit on memory is for each program, and a fetch unpacks three layers at once. An image whose files were counted by no release, as 0.7.0's, counts as having none.

**Tests.** `UnpackingTest.aHeaderThatWouldFillTheMemoryIsRefused` and `ImageStoreTest.anImageOfTooManyFilesIsRefusedAndEvictsNothing`.
