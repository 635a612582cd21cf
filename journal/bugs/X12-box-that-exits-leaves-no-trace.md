# X12: a box that exited in a drill left no trace

**Found by** [a run of the container fleet](../honest-container-fleet.md), in which a box exited before any fault. Its log was deleted with the run, so why it exited is still unknown.

**Cause.** The record had only the exit status. `lamplighter fleet`, which scripts use, did not pass on even that.

**Fix.** The report of such an exit has the status and the last 40 lines of the log, also for a node that exits as it starts. Scripts find it in `Fleet.troubles`.

**Test.** `test_a_box_that_exits_unasked_leaves_its_status_and_last_words`, in `testing/drill/test_client.py`.
