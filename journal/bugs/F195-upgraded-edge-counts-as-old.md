# F195: an upgraded edge counted as old, and the format never rose

**Found by** an independent test of the operator's tools.

**How it showed.** An edge of 0.3.0 started after another had been upgraded. Once both were new, `cluster upgrade` still asked for the other to be upgraded, in 2 of 2 runs.

**Cause.** The fix of [F67](F67-draining-edge-displaces-its-successor.md) compared whole entries. The old edge rewrote the directory without formats, so the new one did not know its own entry, and added a second beside it.

**Fix.** An entry is known by its key, a predecessor's too.

**Test.** `EdgeDirectoryTest.anEdgeReplacesItsEntryOnceAnOlderReleaseHasStrippedIt`.

**Cost.** None.
