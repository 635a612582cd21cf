# A suspension or a restore succeeded though its stop had lost writes

**Found by** the author of the reports of lost writes, by reading.

**How it showed.** The keeper died while `apps suspend` or `volumes restore` waited for the app's last save. The command exited 0.

**Cause.** Only drains, moves, restarts and deploys looked for a loss.

**Fix.** These two and `volumes import` now compare the owner's beat before and after, through `LossWatch`. The change is still made.

**Cost.** Two reads of a beat, and for a suspension one of the binding.

**Test.** `LateSaveTest.soDoesASuspension` and `soDoesARestore`.
