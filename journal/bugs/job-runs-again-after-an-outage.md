# A job with a volume ran again after an outage

**Found by** an independent test of clients' records (`job-runs-again-after-an-outage`).

**How it showed.** A job exited 0 as an outage of 25 s began. It then did its work a second time, and the volume had both runs' writes.

**Cause.** The wait for the last save ended after 20 s, and that counted as an interrupted try, though the keeper still had the writes.

**Fix.** A try stays open until its writes are saved or lost.

**Cost.** The job shows as running until then.

**Test.** `LastSaveTest.aJobThatEndsInALongOutageRunsOnce`.
