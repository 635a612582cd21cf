# F239: `init` left no copy of the settings

**Found by** reading, and shown by a test of the protocol's classes.

**How it showed.** A cluster that had had no `cluster set` and no drain lost its roster while no box ran. `recover` refused without `--none-cut-off`, though a lost roster is promised to cost nothing.

**Cause.** Only a change to the settings, an upgrade of the format, a recovery or a box that saw damage wrote `rosters/choices`.

**Fix.** `init` writes it if it is missing. It does so after `cluster`, since it takes a spare copy without that object for a lost cluster. So a repeat mends an interrupted `init`, and a cluster that 0.4.0 made.
It writes none under format 1, whose older releases would leave the copy behind.

**Test.** `RecoveryTest.aClusterWhoseSettingsNobodyHasChangedLosesNothingWithItsRoster`, seen to fail without the fix.

**Cost.** Two reads and a write.
