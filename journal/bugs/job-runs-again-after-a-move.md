# A job that had finished ran again after a move or a drain

**Found by** an independent check of clients' records (`job-runs-again-after-a-move`), and by a test of the clients (`drain-repeats-a-finished-job-with-a-volume`).

**How it showed.** Up to half of the jobs with a volume that ended near a planned move did their work again on the heir. `apps show` had no trace of the second run.

**Cause.** The heir gets two wakes: one because the app was lately awake, and one for the last minute's time. Wants were reviewed when the state was read, and again if they came while the app was queued. One that came between, while the volume opened, was never reviewed.

**Fix.** The queue of starts reviews every queued app's wants in the same pass as its launches. So there is one gate, whatever woke the app and whenever.

**Cost.** Such a wake still opens the volume, and then starts nothing.

**Test.** `JobTest.aFinishedTimeThatComesAgainWhileTheHeirOpensItsVolumeStartsNothing`.
