# G583: one write by an edge of 0.6.0 erased the mark of a restore

**Found by** an independent test of the operator's tools: `old-edge-forgets-a-restore`.

**How it showed.** After `restore`, one sign-up went through an edge of 0.6.0. An import of a later export then started an app empty that had confirmed a count of 5, as in K65.

**Cause.** 0.6.0 drops the head's `restored`, and its absence was taken for "no".

**Fix.** A rebuilt catalog stores "no" as well. 0.6.0 keeps `recovered`, so a head that has that and no answer may lack apps. That also covers a restore by 0.6.0.

**Cost.** Once 0.6.0 has written to a recovered or converted catalog, an import of an unknown `app_id` needs `--start-empty`. An import that 0.6.0 itself carries out is still unchecked.

**Test.** `BackupTest.aWriterThatDropsTheMarkOfARestoreLetsNoAppStartEmpty`.
