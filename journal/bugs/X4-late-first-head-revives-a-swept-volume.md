# X4: a late first head revived a volume that a paused sweep then deleted

**Found by** the author of [the sweep's model](../deleting-volumes.md), which took a tombstone to be for good. It was first shown by the test below.

**How it showed.** An app was deleted during its first import, whose put of the head was held up. Two hours later one sweep removed the tombstone, while a second was paused just before doing so. The put landed.
`restore --app` took that volume back, and a write to it was confirmed. The second sweep then deleted its head.

**Cause.** A put that expects no head can land whenever there is none. A box's first head is empty, and an empty one is never taken back. An operator's held files.

**Fix.** Every first head is empty. An edit that finds no head makes that one, and starts again: it reads the head, sees that the app still has the volume, and only then writes over it.
A restore that meets an empty volume now goes on to the app's next older one, where it used to take none.

| option that was not built | why not |
|---|---|
| Keep tombstones for good | It is simpler, and needs no assumption. But each deleted volume would leave a key for ever, and hide the objects that land after its last sweep. |
| Take back no volume whose head was written only once | A first import that was confirmed, of an app that has not run yet, looks the same. |

**What it still assumes.** That two puts which were both sent before the deletion do not both land over an hour later, in order: a spare copy of the empty head, and the write over it. A pause is no longer enough.

**Cost.** The first import or snapshot of a volume, and each volume that a restore makes, takes one more put, two more reads and one more turn of its owner. This was counted, and not timed.

**Tests.** `PausedSweepTest.aSweepHarmsNoAppThatWasRestoredAfterALateFirstImport`. `sweep.pml` breaks `WITHOUT_AN_EMPTY_FIRST_HEAD`.
