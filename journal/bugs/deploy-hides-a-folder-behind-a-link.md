# A deploy hid a folder behind a link

**Found by** an independent test of volumes (`deploy-hides-a-folder-behind-a-link`).

**How it showed.** An app kept its records in `/app/data`. Its next image declared `/data`, and made `/app/data` a link to it. After the deploy the records were gone from sight.

**Cause.** The runtime followed the link, and mounted both folders in one place. The new, empty one lay on top.

**Fix.** Before the run of a version that has never served, the guard follows each folder's links in the mounted image. It refuses the run, and names both folders, if one would lie on another, or in a place that the runtime covers. A version with the image and folders of one that has served is not checked.

**Also considered.** Treating the new folder as another name for the old one. A third image without the link would then show an empty `/data`.

**Cost.** An image that declares one place under two names is refused until `volume=` names only one.

**Test.** `FolderPlacesTest` and `VolumeFoldersIT.aDeployThatWouldHideAFolderIsRefusedAndOneThatCrashesIsTakenBack`.
