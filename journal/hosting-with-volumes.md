# A hosting operator's work with volumes

An independent test followed the manual with real programs, real container boxes and a registry on loopback. It then read the code that deletes or replaces, and aimed at that.
The machine's load was 30 to 200 on 32 cores, so no time here is a measurement. Most scenarios ran once.

## What held

**Nine unchanged images served:** WordPress with MariaDB, Gitea, Node-RED, Radicale, Datasette, json-server, DokuWiki, and DokuWiki and nginx that start as root.
A client wrote records to each of the eight that have data, and read them back through the program's own interface. The checker did report a record that was never written.
All 799 confirmed records outlasted these, in turn: sleep, a deploy, a rollback, a drain with a slow registry, a 40 s pause of the box, a 35 s outage of the bucket, and the loss of the box and its disk while the registry was down.
That was the apps' second dead box, and seven of them started only 30 s after the claim, as [suspects](../docs/apps.md#apps-that-bring-boxes-down) may.

| area | tried |
|---|---|
| Quotas | `ENOSPC` at the quota, and room after a deletion; a quota below the contents; a restore over it; a rollback; a sparse file of 100 GB through export and import |
| Archives | GNU tar in two formats, bsdtar and Python's, with links, a FIFO, holes, and long and non-UTF-8 names. Nine bad, oversized or escaping ones were refused, and the app's run went on. |
| Imports | One that was killed, and one whose box died during the upload |
| Snapshots | By command and API under writes, four at once, and a restore of the oldest `undo`. Each confirmed line was in the volume or in its `undo`. |
| `volume=` | Adding, removing, widening, `off`, unsetting, a rollback and a failed deploy |
| Deletion | Nothing but its note stayed, and a new app of the same name started empty. An edge finished one that was killed, and an app that was restored after such a kill kept its files. |
| Backups | Under writes, killed, and while the box died; `restore --app`, also killed in its upload and while the app was stopped, while its box died, and over a volume that had lost objects; a rehearsal; `recover`; a whole restore, also killed and repeated |
| Upgrade | Two boxes and an edge of 0.6.1 upgraded in place, restarted, raised the format and deployed, with none of 954 requests failed, nor of 690 in a second run. The apps then kept their records through the loss of both boxes. |

## What did not

Each is fixed, and all but the empty start after `confirm-lost` were shown on real processes. The first was found by a run, and the others by reading or by a typing mistake on purpose.

| fault | cause | fix |
|---|---|---|
| After `restore --app --as`, the living volume was deleted within a minute. | The deletion's late sweep looked the app up by its old name. | A sweep that has found something looks by id. That reads the whole catalog, once for most deletions. |
| A volume that was first used during `cluster move` was lost with the old bucket. | The mover looked for volumes only before the move, and keepers change buckets only after it. | A box stores a first mark only if it sees no move after the head has landed. The mover looks after its proposal has, so one sees the other. |
| One cluster deleted the living volume of an app that had been restored into another, which had the same `volume-bucket`. | The app keeps its id, and sweeps go by that. | `cluster set` claims the bucket. |
| Once `volume-bucket` was unset, a move to another store left its volumes behind. Once it was changed, `confirm-lost` let an app start on an empty volume. | The cluster knew only its present one. | The settings keep them all. |
| A restore at another store, which is the manual's way round a move, failed with `NoSuchBucket`. | It looked for the old `volume-bucket` there. | It keeps the volumes in its own bucket. |

A mistyped folder makes tar write a sound archive with no members, so the manual's own pipe emptied a volume, though its `undo` had the files. That now needs `--allow-empty`.

A unit test showed one more. If an app was deleted and restored, and lost its state while the deletion's note lasted, `confirm-lost` gave it an empty volume. It now gets the one that was written last.
That could be the deleted one only if the restore made none, and a sweep could then delete it only by pausing from before the restore until after the loss.

## Options that lost, on paper

- **For the sweep,** a second note with the new name. A whole restore and `recover` can change an app's name too, and only the id covers all three.
- **For the move,** a keeper that changes buckets as the move begins. That narrows the window, and leaves a race with the mover's last look.
- **For earlier buckets,** taking a missing one for empty. Stores also say `NoSuchBucket` of a bucket that will be back.

## Not tried

Real S3 or Azure, volumes near 10 GiB, and hourly snapshots.
A [later review](deleting-volumes.md) replaced the rule for sweeps, and found two more faults in moves. A volume that a move has refused may leave an empty head in the old bucket.
