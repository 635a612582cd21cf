# A name that was not UTF-8 in an image's folder stopped the app

**Found by** an independent test of reports (`latin-1-name-in-a-volume-stops-the-app`).

**How it showed.** An image's `VOLUME` held a file with a Latin-1 name. The app never started.

**Cause.** The keeper refused such a name, since the JDK gives a path's text and not its bytes.

**Fix.** `Seeding` reads the bytes from the path's URI, which escapes each of them. That holds for the targets of links too.

**Cost.** None.

**Test.** `FoldersTest.namesAndLinksThatAreNotUtf8AreCopiedAsTheyAre`.
