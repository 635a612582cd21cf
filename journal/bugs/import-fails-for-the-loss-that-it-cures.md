# An import failed for the loss that it cured (fixed)

**Found by** a full run of the tests on a saturated machine, where `VolumeCareIT` failed once.

**How it showed.** `volumes import` replaced a volume that the bucket had lost. The app served the imported files, but the command exited 1, and said that writes were lost.

**Cause.** A command that stops an app fails if its box reports lost writes meanwhile (`LossWatch`), since the `undo` snapshot then lacks them. This box reported the lost volume's own loss while the import stopped its app.

**Fix.** An import looks for lost writes only if it keeps an `undo` snapshot, and a lost volume gets none. That is commit 63c0c8b3.

**Cost.** None. The box's log and `status` still tell of the loss.

**Test.** `VolumeCareIT` has the import, but shows the bug only if the box's report falls within it. No test forces that order.
