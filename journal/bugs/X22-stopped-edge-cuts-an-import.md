# X22: a stopped edge cut exports and imports, and a killed import's objects stayed

**Found by** [an independent test of `apps exec` and archives](../exec-tested.md).

**How it showed.** SIGTERM ended an edge at once if it had no visitors, in the middle of an export or an import. And what a killed import had uploaded stayed in the bucket until the next import, or the app's deletion.

**Cause.** The edge's drain waited only for visitors' requests. An upload belongs to an opening far ahead, so that no collector touches it.

**Fix.** The drain also waits for every change on the admin port, exports included, within the same `--drain-timeout`.

An owner's collection now notes uploads that have stored nothing for a day. Its next save raises the head to their opening, as a later import would, and the collection after that deletes them.
The clock only chooses when. An import that was merely paused is refused as overtaken, by the rule that was there before.

**Not built.** Deleting old uploads without that save. An import that paused before its put of the head would then confirm a volume with no objects.

**Cost.** An edge can take its whole `--drain-timeout` to stop while a long command runs through it. An abandoned upload costs one save and one more listing. It stays for as long as its app neither starts nor drops a snapshot.
`volume.pml` does not have the owner's raise. To others it looks like an edit at that opening, which the model has.

**Tests.** `ArchiveApiIT.anEdgeThatIsStoppedFinishesAnImport`, and `SnapshotsAndCollectionTest.whatAKilledImportHasLeftIsCollectedAfterADayAndIsNeverPutInPlace`.
