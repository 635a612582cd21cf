# A set version with a bad folder had no fallback

**Found by** an independent test of clients (`set-with-a-bad-folder-has-no-fallback` and `set-with-a-missing-root-folder-has-no-fallback`).

**How it showed.** `apps set` named a file as a folder, a folder larger than the quota, or a `rootfs:` that did not exist. The app stayed dark from its next sleep on.

**Cause.** A run that could not be mounted counted as the box's failure, and the fallback would have had the same folders anyway. For a missing image, the fallback was tried only if its digest differed, and root folders have none.

**Fix.** A version that brings a folder and cannot be started falls back, to a version without that folder. Root folders are compared by name.

**Cost.** None.

**Test.** `ProvisionalRunTest.aVersionWhoseNewFolderCannotBeMountedFallsBack` and `aRootFolderThatIsMissingFallsBackThoughNeitherHasADigest`.
