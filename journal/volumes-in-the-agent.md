# Volumes in the agent

## The problem

The [protocol](volume-protocol.md) and the [file system](volume-file-system.md) existed, and no app could use them. The agent had to decide which folders an app has, when
its volume is opened and closed, and what may leave it meanwhile.

## Where the record and the folders lie

The volume's id, bucket and mark lie in `Versions`, in the app's page. Moves, backups, recovery and deletion already carry that record, so none of them needed to learn of a
new one. The id is stored before the first opening, and the first mark before the first run. That costs a new volume two writes of the binding, once. After that only a sleep that follows a change writes one.

| where the folders could lie | verdict |
|---|---|
| In the volume's record, updated before each run | A deploy that fails would have changed them. One bad `volume=` would break the version that returns, and a failed `volume=off` would take its folders. |
| The owner writes the image's folders into the key `volume` | A later image's new folder would be ignored, and its data lost in silence. |
| **In each version: the key, or else all that its images have declared** | A failed deploy changes nothing. A rollback and a fallback copy them from the current version. |

The choice left two windows, in which an app could confirm a write and then run without the folder. A version that was set and has served may not be known to have, so an heir could
fall back from it. And a deploy serves before its verdict is stored, so an heir could run the old version. A fallback now keeps the current folders, and a deploy that brings a folder
gets no visitor until its verdict is in the bucket.

## No new phase

A volume is opened in `Reading`. A run counts as gone only once its last save has landed, so `Stopping` covers that. Everything that waits for a run to go, which is a release, an eviction, a deploy
and a job's result, then waits for the save with no code of its own, and a slot is still `RETIRING` meanwhile. At first the wait ended after 20 s, since what was unsaved then had never been confirmed. That lost what apps write as they stop, so [it has no limit now](waiting-for-volumes.md).

## The gate

Asking "is everything saved?" before each piece leaves would starve the replies of an app that never stops writing. So each piece takes the count of writes as it arrives, and waits
for that count only. A clean reply costs two loads from shared memory.

## Failover

The heir loads the volume on its notice. It opens it when its claim lands, beside the beat that tells of the claim, if the claim was made over the very binding of the notice. Otherwise
the app may have left the slot, and the opening would end a live owner's run. A volume that was opened ahead is used only at that same generation, since any other could mean an owner in between.

## Saves and the budget

The keeper has its own client, so its puts would have passed no budget at all. The agent therefore asks for each save in a commit's turn, and the volume that was saved longest ago goes
first. That alone was not enough. Commits borrow whatever is idle until a call is throttled, and the agent heard only of its own calls, which are mostly beats. The keeper now reports its throttles too.

In the simulator, 100 boxes had 800 apps, whose clients offered 5,000 writes a second to a bucket that takes 3,000 requests. Three boxes died in turn, each just after a beat (`StormOfSavesTest`).

| | rebinds, s | writes confirmed a second | lapses |
|---|---|---|---|
| A tenth of the writes | 7.68, 7.72, 7.66 | | 0 |
| Turns alone | 9.36, 8.22, 9.28 | 4,927 | 0 |
| Turns, and the keeper's throttles | 7.56, 7.60, 8.00 | 4,950 | 0 |

Nearly every write is still confirmed, since the longer a save waits, the more writes share it. The keeper's uploads, openings and unasked saves take no turn.

## What the tests found

- The simulator found an app that started on a forbidden box, in 1 of 300 seeds. Its constraint had changed during the opening, and only a queued app was barred for that.
- Every deploy must learn its image's folders, and the first version asked the registry what the tag named now. That was the wrong build, and made a change of one variable depend on the registry.
  A version that has its digest now asks the box's own copy. A `set` by digest must need no registry at all, so it marks the version, and the first start stores its folders as it would a digest.
- A deploy just after `cluster upgrade` was refused, since the owner's roster was older than the command's. The owner now reads the roster before it refuses.
- The checker's first complaints were its own mistake. It took a write for unsaved if its writer had never heard of the save, though the heir had read it from the bucket.

## Seven real programs

Each ran unmodified with its image's own folders, on a saturated machine, with one client that wrote about once a second. They went through a deploy, a sleep, a drain, a pause of 40 s, an outage
of 25 s, and a loss of power. Then every confirmed record was read back.

| | Gitea | Node-RED | Datasette | DokuWiki | WordPress | Radicale | json-server |
|---|---|---|---|---|---|---|---|
| confirmed | 41 | 160 | 168 | 175 | 152 | 159 | 214 |
| lost | 0 | 0 | 0 | 0 | 0 | 0 | 1 |

The lost record was json-server's last, confirmed about 0.1 s before the power went. Its version 0.17.4 starts a write and answers without waiting for it, so the reply came first and no gate could know.
A save that each write starts would shorten that window from seconds to a put, but would make most replies wait for two. So a save now follows 20 ms after an app's last request has ended,
if it has written since. The trial was not repeated with that.

## Planted bugs

`FilesKept` caught four of five within five seeds: a reply and a commit that wait for no write, a reply that is let go unsaved, and an opening with no floor. It missed, in 150 seeds,
a deploy that serves before its verdict is stored, since a box must die within one put of the only deploy that brings a folder. That bug is not kept among the planted ones, and `VolumeTest` holds the rule.
