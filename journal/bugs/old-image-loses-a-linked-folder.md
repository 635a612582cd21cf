# An image that 0.7.0 unpacked lost a nested folder that a link leads out

**Found by** the author of [the fix for new images](dotted-volume-is-dropped.md), by reading.

**How it showed.** An image declares `/app` and `/app/data`, which is a link to `/data`. If the box had that image from 0.7.0, a new app's volume lacked `/data`.

**Cause.** Such places were listed only when an image was unpacked.

**Fix.** Every new image has the list, even if it is empty. One that lacks it, and has nested folders, is mounted read-only and looked at when it is held.

**Cost.** One more mount at each start from such an image. Nothing is written, so a full disk does not matter.

**Test.** `ImageStoreTest.andKeepsANestedFolderThatALinkLeadsOut`.
