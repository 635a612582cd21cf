# K46: placement leaves an app dark that could run

Found by an independent test of placement, on real processes. All five forms are fixed.

| form | cause | |
|---|---|---|
| An app too large for any box closed its empty box to all others | It counted towards the box's use, and any refusal for room marked the box as full. | Fixed: `Usage.isTooLarge` |
| An app that declared `cpu=64` never left a full box | No box had "room" for its limit. | Fixed: CPU no longer bars a dark app |
| An app that failed during its database's outage moved to a broken box, and stayed | It never returned to a box on which it had failed. | Fixed, if it has one of its two moves left: it leaves a box in doubt for any proven one |
| An app with `pools` is turned away by its only box, whose other apps could run anywhere | Only the app that was turned away is ever moved for room. | Fixed: if no box can take the app, its own sheds neighbours to boxes with ample room (`Spills.shedNeighbours`) |
| A pool is drained onto boxes where nothing starts | A drained box is never a taker, so the apps cannot go back, and so they accuse nobody. | Fixed: an app that fails on a box in doubt may go back to a drained one, which keeps its slots while every taker is in doubt |

The same test found that always-on apps with no requests counted as free room, so that a drain left two of four down. They now count as used.
