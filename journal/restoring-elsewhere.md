# A restore into another bucket

**The problem.** A restore fences only its own bucket, and gives higher generations. A rehearsal therefore shut the real apps out of their databases (G605), and a restore
beside a source that was merely out of reach made two fleets (G185).

| option | verdict |
|---|---|
| Always restore locked, and add `cluster promote` | One more step in every disaster, and a cluster that changes kind. |
| Refuse if a box beats in the source | No proof: boxes that are off come back, and then there are two fleets. |
| Halt the source whenever it answers | A rehearsal with a forgotten flag would take production down. |
| **Refuse if a box runs there. Otherwise halt it, and read its beats again** | Kept. A source that cannot be read, or may have a box riding out an outage, needs the operator's word. |

The operator's word is not taken while the source is seen to run. With it, the source gets 3 s to answer, since each second is one more of an outage.

**Which bucket is the backup's own?** The one at its address, or one that holds the same cluster and is no copy. Backups now store the cluster's id. Those of 0.6.0 have neither, and need the word even in place.
A bucket that the fleet has left and that was then emptied cannot be told from an empty disk, unless a box runs there. So [both need the word](bugs/X8-emptied-former-bucket.md).

**A rehearsal** is one from its creation and for good, so no mistyped address turns a real fleet into one or the reverse. The fact is in the settings, for boxes and backups, and in `cluster`, for a recovery that has lost the settings.
Its containers get secrets and scheduled wakes, since with no network they can harm nothing, and opening the secrets is what a rehearsal should prove. Nothing can confine a plain process, a driver or a library app, so those are held back.

**An independent test broke the first version in five ways.**

| what happened | cause | now |
|---|---|---|
| A second restore, into a third bucket, ran beside the first. | Any halt counted as stopped, even "restored into B". | The halted bucket stores its successor, and a restore follows that. |
| A restore ran beside a moved fleet whose bucket had the target's name on another store. | Only names were compared. | A move is followed too. |
| A restore that was refused for rides had already halted the real fleet. | The halt came first, to overlap the wait for leases. | It comes after every refusal. No wait is needed, since a box that beats later has had a lapse, and reads the roster first. |
| A rehearsal took over a serving fleet that had lost `cluster`. | That one object stood for the bucket's being empty. | The roster, the catalog and the beats must be absent too. |
| `--lost-only` gave a real app the state of its rehearsal. | It made none of these checks. | It refuses such a backup, and one of a newer format than the cluster's. |

**Tests that changed.** `aSourceThatIsGoneHoldsNoRestoreUp` asserted the very thing that made G185, and now asserts that the word is needed and is enough. Three restores into another store gained a flag.
