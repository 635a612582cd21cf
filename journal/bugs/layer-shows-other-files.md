# An app ran with other files than its layer has

**Found by** an independent test of containers and their images.

**How it showed.** In `layer-shows-other-files`, a file that replaced an absolute link within one layer was lost. So was all of a small bzip2 layer, and the last file of an archive that ended within a header. Nothing failed.

**Cause.** GNU tar makes such links last, and ignores a short last block. Its status is 0 all the same.

**Fix.** `Unpacker` compares the entries that tar lists with the files that it made, and checks that the archive ends with its mark or with a whole block. Any other layer goes to umoci, which unpacks the first of the three and refuses the other two. A folder that comes twice is harmless, and stays with tar.

**What failed.** At first every archive with no mark at its end went to umoci. `umoci insert` writes such archives, and unpacking one that way takes twice the disk, so `ContainerImagesIT` ran out of room.

**Cost.** Three more walks of each new layer's names, with those for its count of files and its programs. They were not timed. A bzip2 layer is refused, though Docker reads it. A layer that 0.7.0 unpacked wrongly stays so until it is evicted.

**Tests.** In `UnpackingTest`, the layer "a file in place of its own link", and `aLayerOfWhichTarWouldShowOnlyAPartIsRefused`.
