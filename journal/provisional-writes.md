# Taking back the writes of a version that failed

"A deploy that fails changes nothing", but a trial runs on the app's volume. Independent tests found a failed deploy that [filled the quota, and one that spoilt the next](bugs/failed-deploy-fills-the-volume.md).
Its writes must go, unless somebody may have seen them. The options below were weighed by reading the code, and only the last was built.

| option | why not |
|---|---|
| The box restores the `deploy` snapshot when a trial fails. | Only a living box knows that nothing left the run. A crash, an outage or the keeper's death would leave the writes. |
| Save nothing during a trial, as for an early run. | A large migration would have to fit in memory, and nothing would be left for an `undo` snapshot. |
| The app's record says that the volume is provisional. | That takes two more writes of the binding. An operator's restore would have to clear it in another object, and a binding that a recovery took back could undo confirmed writes. |
| **The volume's head names a checkpoint.** | Chosen. The fact lies in the object that has the writes, so one put stores both. |

## How it works

1. The box takes a `deploy` snapshot after the old run's last save, and mounts the trial with that as its checkpoint.
2. The keeper saves as usual, and each head names the checkpoint. It counts one change at the mount, and tells the gates of no later save. So every reply, packet and commit waits.
3. Whatever waits asks for a save. That save's head names no checkpoint, and only then do the gates open. A run that becomes ready, or finishes its job, asks for one too.
4. Any opening that finds a checkpoint first restores it, by the edit that an operator's restore uses. That keeps the trial's writes in an `undo` snapshot, unless it changed nothing.
5. So a box undoes a failed trial by closing the volume and opening it again. An heir does the same without knowing.

The edit and the confirming save are conditional puts on the same head, so only one of them lands. An operator's restore or import drops the checkpoint.

## What was easy to get wrong

- 0.7.0 took one snapshot for each version and tenure. A set version can be tried again after its fallback has confirmed writes, so that snapshot would have lost them. Each try now has its own.
- A crash loop would then have crowded out every other `deploy` and `undo` snapshot. A repeat takes the place of the last repeat.
- The head knows nothing of folders. The app's record must [keep them](bugs/seen-writes-in-a-new-folder-vanish.md) before the confirming save is asked for.
- [Copies and other snapshots](bugs/backup-keeps-a-failed-deploys-writes.md) must heed the checkpoint too.
- An app's first version is not provisional. It has no version to return to, and some programs write their configuration, exit, and expect to find it at their next start.

## Cost

By count of requests: the first output of a new version waits for one put. A failure adds a last save, a read, an edit and an opening before the old version starts. A head with a checkpoint needs bucket format 5, and before that the writes stay.
