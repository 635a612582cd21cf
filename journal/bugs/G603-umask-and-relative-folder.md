# G603: the box's umask locked an image's folders, and a relative `WorkingDir` did not start

**Found by** an independent test of containers (`boxs-umask-locks-an-images-folders`). 0.6.0 has it too.

**How it showed.** A box ran under umask 027. An image's layer listed a file without its folders, and its user, who was not root, could not reach it. Another image had a `WorkingDir` with no leading slash, and failed to start.

**Cause.** umoci makes such folders under the umask that it inherits, and passes the working folder on as it is.

**Fix.** Images are unpacked under umask 022, and the folder counts from the root.

**Cost.** None. An image that is already unpacked keeps its modes until it is unpacked anew.

**Test.** `ContainerImagesIT.anImageStartsInARelativeFolderThatItsLayerLeavesOutWhateverTheBoxsUmask`, which fails without either change. The script passes.
