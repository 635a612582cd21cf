# The request id of a failed deploy served another kind of change (fixed)

**Found by** a review of [the fix for reused ids](import-with-a-used-id-is-confirmed-and-dropped.md).

**How it showed.** A deploy fails. A deletion of the app under the same request id was made, where it should be refused. The same went for a set, a suspension or a restart that was interrupted.

**Cause.** A change to a definition stores its id in the app's binding, where other commands do not look. It stored it in the catalog only as it ended well. Restarts, moves and edits of volumes stored a plan there first, but
only their own repeats looked at it.

**Fix.** From format 5 on, the catalog has the id as used once nothing refuses the change, and before its first write. A change that is refused earlier still leaves its id free.

**Not built.** To count the id as used from the command's first read, which would save a write. A caller who corrects a refused change could then not keep its id.

**Cost.** The write of the catalog comes before the change instead of after it. The command then reads the catalog and the binding once more.

**Tests.** In `UnfinishedChangesTest`, those from `theIdOfAFailedDeployServesNoOtherChange` on.
