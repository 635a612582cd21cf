# Deleting a volume that may be wanted again

**Problem.** A deleted app can come back with its id, while a sweep has paused anywhere. The [first rule](looking-after-volumes.md) was that a restore keeps away from every volume of an app that has a
deletion's note. The model had no loss of state, and no backup that lacks the app. `PausedSweepTest` stops a command before each of its calls in turn, with its clock. With two other tests it showed these:

| what happened | why |
|---|---|
| A living app's volume was deleted, with confirmed writes. | After a loss of state, `confirm-lost` gave it the volume that a paused sweep had condemned. |
| A whole restore of a backup that lacked an app led to the deletion of that app's volume. It needed no pause. | The app had been deleted and brought back within the hour, so its note was still there. |
| A whole restore gave such an app a new volume, with no `undo`. | The note hid its living volume too. |

All three infer a volume's fate from a fact about its app.

| way | verdict |
|---|---|
| Notes name volumes | Not built. A paused deleter's note can land after the volume is in use again. |
| Sweep and restore both rewrite the note | Not built. A move, or a restore into another bucket, gives them two notes for one volume in a `volume-bucket`. |
| **Both write the head:** a tombstone, or a new token | Chosen. The decision lies with the volume, as a box's death does with its beat. Notes only say where to look. |

A tombstone stays until the note's last sweep, so a late first head cannot land either. A note has the roster's floor, so it condemns nothing after a restore or a recovery. A deletion that a
recovery interrupts may thus leave an orphan, which `volumes orphans` shows. Orphans are never swept, since one may be a customer's only copy.

Without each safeguard of `sweep.pml`, whose flag begins with `WITHOUT_`, Spin finds a counterexample:

| flag | what it prevents |
|---|---|
| `A_CONDITIONAL_TOMBSTONE`, `TAKING_BACK_BY_A_WRITE`, `THE_HEAD_BEFORE_THE_CATALOG` | A sweep that saw no app buries the volume after the app has it again. |
| `PASSING_OVER_A_TOMBSTONE` | An app gets a volume that is being deleted. |
| `A_RUNNING_FLEET` | A restore has taken the volume back, and has yet to write the catalog. |
| `THE_NOTES_FLOOR`, `THE_ROSTER_AFTER_THE_CATALOG` | An app that a backup lacks is taken for a deleted one. |

A first head can land after the tombstone has gone, while a second paused sweep still deletes. So [every first head is empty](bugs/X4-late-first-head-revives-a-swept-volume.md), and an empty one is never taken back (`AN_EMPTY_FIRST_HEAD`).

## Moves

A review of [the earlier fixes](hosting-with-volumes.md) found two more ways to leave a confirmed volume in the old bucket. Each has a test, and `strand.pml` has the rule.

- A box looked for a move only if its roster named one, but a mover goes on without a silent box. It now always looks, for one get in a volume's life.
- An import or a restore that made a first head did not look at all.

A move also copies the notes now. The review found nothing in the claim of a `volume-bucket`, the list of earlier buckets, or the restore at another store.

## Boxes' caches

| way | verdict |
|---|---|
| The owner erases at the deletion | It misses former owners, standbys, and a box that is off. |
| Each box asks for the head of each volume that it has cached | About 22 requests a second for 40,000 volumes on two boxes each, if it asks hourly |
| Erase whatever is unused for an hour | No request, but every later wake is a cold one. |
| **Each keeper lists the notes every ten minutes** | Chosen: one request a second for 600 boxes. One that has not looked for 50 minutes erases all that it is not using. |
