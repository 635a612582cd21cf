# An orphaned volume was hidden, and then deleted

**Found by** an independent test of the operator's tools (`orphan-is-hidden-and-then-deleted`).

**How it showed.** An import gave an orphan's app id again. `volumes orphans` no longer listed the volume, and `apps delete` destroyed it.

**Cause.** Listing and deletion both went by the app's id.

**Fix.** A volume is an app's only if its record names it (`VolumeRecords`). Any other is an orphan, and a deletion notes only the recorded one.

**Not built.** An app could take up a stored volume of its id. But `--start-empty` asks for the opposite, and every first start would need a listing.

**Cost.** `volumes orphans` reads the record of each app that has a volume. What is left of a lost volume that was replaced now outlasts its app, as an orphan. So does the volume of an app that is deleted while its state is lost.

**Tests.** `WhoseVolumeTest`.
