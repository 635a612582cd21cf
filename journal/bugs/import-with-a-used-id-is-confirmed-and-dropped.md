# An import under a used request id was confirmed, and dropped

**Found by** an independent test of the operator's tools, and one of the clients (`import-with-a-used-id-is-confirmed-and-dropped`, `reused-request-id-is-not-refused`).

**How it showed.** Another archive under the same id got 200, and changed nothing. The id of a `PATCH` could also delete its app.

**Cause.** The request's digest left the archive out, which is known only once it has been read. A definition's id was stored in its binding, where other commands do not look.

**Fix.** The archive's checksum ends the name of the `undo` snapshot, which is the stored result. A repeat reads its archive, and gets 409 if that differs. From format 5 on, a change to a definition also stores its id in the catalog as it ends.

**Cost.** One more write of the catalog for such a change. A [later fix](failed-deploys-id-serves-another-change.md) covers a first call that never ended, or was a deploy that failed.

**Tests.** `EditsTest.aRequestIdCoversTheArchive` and `theIdOfAChangeToADefinitionServesNoOtherChange`.
