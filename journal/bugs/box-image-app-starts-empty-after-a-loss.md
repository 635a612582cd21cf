# An app on its box's image started on an empty volume after a loss

**Found by** an independent test of the operator's tools (`box-image-app-starts-empty-after-a-loss`, `backup-drops-a-box-image-volume`, `delete-leaves-a-box-image-volume`).

**How it showed.** An app that `hosts add` alone had made had its volume from `--app-image`. The bucket lost its page or its binding. After `recover`, `restore --lost-only` or `apps confirm-lost`, it answered 200 from a new, empty volume, and its own was an orphan. A backup left the volume out in silence. And `apps delete` left the files for an edge to sweep.

**Cause.** [An earlier fix](box-image-gets-no-volume.md) lets a box store a record for an app with no definition. The catalog's row says only whether an operator has defined the app. Recovery, the remedies and backups took that for "it had no record to lose".

**Fix.** When such an app's record is lost, each of the three looks for its volume in the bucket, and gives it a record that names that. No operator is asked, since no definition was lost. A deletion sweeps for every app.

**Not chosen.** A box could look for an old volume before it makes one. But a volume that no record names may be an orphan of an earlier life of that id, and every first start would pay for a listing.

**Cost.** A recovery lists the volumes once, if an app with no definition has lost its record. It then needs every volume bucket. A backup lists once for each such app. Deleting an app with no definition takes one more listing.

`backup-drops-a-box-image-volume` still exits 1, since it wants the backup to name a loss. The backup now has the volume, and the restored app had its file.

**Test.** `UndefinedAppsVolumeTest`.
