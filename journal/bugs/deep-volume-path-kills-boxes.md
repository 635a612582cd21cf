# An image with a very deep `VOLUME` killed boxes

**Found by** an independent test of containers (`deep-volume-path-kills-boxes`).

**How it showed.** One app's image declared a folder of 2,000 names. Each box that looked the image up exited, and its other apps were restarted.

**Cause.** Two patterns with a repeated group read the path on the protocol thread. Java recurses once for each repeat, and the stack overflowed.

**Fix.** `FolderPaths` splits the text, and has no pattern. An image's folders pass the checks of a definition's, so this one is refused by name. The only other such pattern on a customer's text, that of an image's name, is now possessive. Its text was already limited to 512 characters.

**Cost.** A new version whose image declares more than 16 folders, or one in `/proc`, `/sys` or `/dev`, is refused until `volume=` names its folders.

**Test.** `VolumeKeysTest.anImageWhoseFoldersCannotAllBeKeptIsRefused`.
