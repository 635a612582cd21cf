# F30: an interrupted `cluster upgrade` never makes the spare copies

**Found by** an independent test of recovery, which pressed Ctrl-C just after the format had risen.

**How it showed.** The repeat exited 0. A later loss of the catalog's head and of the roster cost all 20 hostnames and the settings.

**Cause.** The format was the "done" marker, and was written first. A repeat saw it and did nothing.

**Fix.** The copies are saved before the format rises, and again after, since an old command may change things in between. `cluster upgrade` also saves them when
the format is current already, which mends a bucket that 0.4.0 left so.

**Test.** `FormatUpgradeTest.theNewFormatIsNeverWithoutItsSpareCopies`.

**Cost.** A few more calls, once. `cluster upgrade` fails on a halted fleet, where it could not read what to copy.
