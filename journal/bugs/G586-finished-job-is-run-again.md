# G586: a finished job was run again on other boxes

**Found by** an independent test of ad304d0d. 0.6.0 has it too.

**How it showed.** `finished-job-is-run-again`: a scheduled job worked for 11 s and exited with status 0 without listening. It ran three times, on three boxes, and `status` called it failing.

**Cause.** [G67](G67-scheduled-app-stays-without-its-key.md) only kept the same box from trying again. The exit still counted as a failed start, so the app was moved, and each heir woke it.

**Fix.** That exit is a success for an app that has a schedule and is not always on. A visitor who waited is refused, and the app pauses and is reported, but it is not moved.

**Cost.** A scheduled server that exits with status 0 on a faulty box stays there.

**Test.** `DefinedAppsTest.aLongJobThatSucceedsIsNeitherMovedNorReported` and `itsVisitorIsRefusedAndDoesNotMoveItEither`.
