# A deploy took a fallback's folder away

**Found by** an independent test of provisional writes (`deploy-takes-a-fallbacks-folder-away`).

**How it showed.** An app that had not yet run on the box's image was set to another image, and fell back. The fallback got `/data` from the box's image, and confirmed writes there. The deploy that mended the new version had no `/data`.

**Cause.** Only the fallback was given the folder, and changes build on the current version.

**Fix.** A version that was set inherits the folders that its fallback gets, in the same edit, unless its keys name its folders.

**Cost.** That version is tried once more, with the folder, before the fallback starts.

**Test.** `VolumeKeysTest.aVersionThatWasSetInheritsWhatItsFallbackGetsFromTheBoxsImage`.
