# A `VOLUME` with dots, or behind a link, was dropped in silence

**Found by** an independent test of containers (`dotted-volume-is-dropped`, also with `LINK=1`).

**How it showed.** An image declared `/app/../data`, or `/app` and an `/app/data` that was a link to `/data`. A confirmed note was gone after a sleep.

**Cause.** Folders were judged by their text. One that failed the pattern was left out, and so was one that seemed to lie within another.

**Fix.** Paths are cleaned as Docker cleans them, and a folder that cannot be kept refuses the version. When an image is unpacked, `FolderPlaces` follows the links of nested folders, and adds the places that lie outside. A version with nested folders reads those before its first start. Nested folders in `volume=` are checked at the mount, and refused by name if a link leads them out.

**Also considered.** Fetching the whole image when its tag is looked up. `apps create` would then wait for the layers, and could run out of time.

**Cost.** One more write of the app's record, before the first start of a version with nested folders. An image that 0.7.0 unpacked [is looked at when it is held](old-image-loses-a-linked-folder.md).

**Test.** `VolumeKeysTest.dotsInAnImagesFolderAreCleanedAway`, `FolderPlacesTest` and `VolumeFoldersIT.aFolderThatALinkLeadsOutOfAnotherIsKept`.
