# F168: after an empty disk or an old backup, a former customer's app name was free again

**Found by** reading, while [F114](F114-recover-discards-pages-of-a-live-backup.md) was fixed; an independent test of that fix named it too.

**How it showed.** An app has lost its last hostname, and keeps its name from new customers. The bucket then loses its disk, or goes back to before the app was made. After `recover` and the import of an export,
whoever adds that hostname gets an app of the same name, and with it whatever the former one kept under that name outside the bucket.

**Cause.** Only the catalog knows the name, and an export lists only hostnames.

**Fix.** A default app is given out only on proof that it is new, and no recovered catalog is such a proof. So every `recover` leaves the mark that it had left only when it could count lost rows (`LostApps`),
and says so. A new hostname then needs a named app until `apps confirm-lost`.

| option | why not |
|---|---|
| Mark only when there is no catalog, or a node has seen it go back | An old backup that is restored while no node runs is, byte for byte, a sound bucket. With an object missing as well, it is a damaged one. Only the operator knows. |
| A default app gets a new name after each recovery | Nothing is refused, but a list without an `app` column would part every living customer from its data outside the bucket. |
| The export lists apps without hostnames | It covers only those from before the export, and changes a format that scripts read. |

The mark names slot 0 and looks like an app. Counted as either, it would make a second `recover` of an empty catalog report a lost slot, and move each imported app on by one slot. So it counts as neither.

**Test.** `MixedBackupTest.norAfterAnOldBackupOrAnEmptyDisk`. With the mark left out, both its cases were seen to fail, since the addition is not refused. With the mark counted as an app, one fails.

**Cost.** One more command after every `recover`, even when only the roster was lost. Until it is run, additions that name no app are refused, through the edge's API too. Commands and edges of 0.4.0 do not heed the mark.
