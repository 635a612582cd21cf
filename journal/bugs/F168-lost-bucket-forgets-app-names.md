# F168: after an empty disk or an old backup, a former customer's app name is free again (open)

**Found by** reading, while [F114](F114-recover-discards-pages-of-a-live-backup.md) was fixed; an independent test of that fix named it too.

**How it shows.** An app has lost its last hostname, and keeps its name from new customers. The bucket then loses its disk, or goes back to before the app was made. After `recover` and the import of an export,
whoever adds that hostname gets an app of the same name, and with it whatever the former one kept under that name outside the bucket.

**Cause.** Only the catalog knows the name, and an export lists only hostnames.

**Left to try.** `recover` already refuses default apps until `apps confirm-lost` when it can count lost rows. It could do so whenever it finds no catalog at all. A plain list of hostnames could then not be imported
into an emptied bucket without that command. An old backup shows no loss, so there the refusal would have to follow every recovery.

**Test.** `aFormerCustomersAppIsNotGivenOutAgainAfterAnEmptyDisk` in the protocol's `KnownGapsTest`, expected to fail.
