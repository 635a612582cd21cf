# An heir misses a forgotten save that a beat or an edge knew of (fixed)

**Found by** an independent test of volumes. It was stated as part of [a limit](forgotten-save.md), whose proof needs every witness of the save to be gone.

**How it showed.** In the simulator the store takes a head back, its owner beats twice with the later mark, and every machine loses power. After the restart the app serves its older files,
and nothing is reported. A power cut is just when a store is most likely to forget.

**Causes,** in 0.7.0.

- A box that comes back under its name replaces its old beat, and carries over the bindings' sequences but no marks.
- An heir does not wait for a beat or an edge, and a mark that it hears after its opening is never compared. When a large fleet loses a site, the beats are read after the claims.
- A beat lists only so many apps. An edge hears nothing of a WebSocket's later frames, of packets or of jobs, and keeps marks only in memory.
- By reading alone: a reply passes by the keeper's counter, but takes its mark from the keeper's message, which may come a moment later. It then tells of the save before its own.
- By reading too: an upgrade in place began the ten minutes between records afresh.

**Fix.** A node keeps the marks that it saw on its disk, and they count whenever they arrive. [The design](../forgotten-saves.md#marks-that-come-late) has the options.

- A beat has the marks of all awake apps, and for about 17 minutes those of the box's earlier incarnations. So does `bucket-seen.json`. A box that returns also sends them to the heirs, through an edge.
- An edge keeps marks in `replies.json`, drops one only after its slot has gone on saving for twelve minutes, and tells them to each box that says that it holds the slot.
- The heir compares each mark of another incarnation with the one that its opening found. If it is later, the app is refused as `state-lost`, and its record says so for the next heir.
- The keeper's counters have the mark of the save that they show, and a reply takes it from there.
- After an upgrade in place, the marks of volumes that have changed are recorded at once.

**Cost.** A failover has no new request or wait. A beat grows by about 25 bytes for each awake app that has written and is not listed. A box whose volumes are being written rewrites `bucket-seen.json` each second, and an
edge `replies.json` every five. An upgrade in place writes the bindings of the apps whose volumes have changed. These are counted, and were not timed.

**What is left** belongs to [the limit](forgotten-save.md). The heir answers from the older files until the evidence comes. A [later fix](late-mark-is-missed-after-a-second-move.md) has it count after a second move too.

**Tests.** In `ForgottenSaveTest`, those from `aBeatTellsTheHeirAfterAPowerCutToo` on. `ReplysMarkTest`, and `GatesTest.theCountersHaveTheMarkOfTheSaveThatTheyShow`.
