# An heir misses a forgotten save that a beat or an edge knew of

**Open.** It was stated as part of [a limit](forgotten-save.md), whose proof needs every witness of the save to be gone. An independent test of volumes separated the two.

**How it shows.** In the simulator the store takes a head back, its owner beats twice with the later mark, and every machine loses power. After the restart the app serves its older files,
and nothing is reported. A power cut is just when a store is most likely to forget.

**Causes.**

- A box that comes back under its name replaces its old beat, and carries over the bindings' sequences but no marks.
- An heir does not wait for a beat or an edge, and a mark that it hears after its opening is never compared. When a large fleet loses a site, the beats are read after the claims.
- A beat lists only so many apps. An edge hears nothing of a WebSocket's later frames, of packets or of jobs, and keeps marks only in memory.
- By reading alone: a reply passes by the keeper's counter, but takes its mark from the keeper's message, which may come a moment later. It then tells of the save before its own.

The app's record bounds the unseen loss to ten minutes of saves.

**Not tried.** The new beat could carry the old one's marks. An heir could keep the mark that its opening found, and refuse the app as soon as it hears of a later one. That adds no wait
to a failover, but it may have answered from the older files by then. To wait for the beat [costs a read in every failover](../forgotten-saves.md).

**Test.** `ForgottenSaveTest.aBeatTellsTheHeirAfterAPowerCutToo` is expected to fail.
