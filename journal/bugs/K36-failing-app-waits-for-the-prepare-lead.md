# K36: an app that did not start failed for 3 s longer under --app-prepare

**Found by** the audit, seeds 293421 and 303398. Its check was then loosened by those 3 s.

**Cause.** The owner served on for `--prepare-lead` before every planned move, even one made because an app of the slot does not start there.

**Fix.** A slot with a failing app moves with no lead. The audit's check is as strict as it first was.

**Test.** `FailingAppsTest.aSlotWithAFailingAppDoesNotWaitForItsHeirToPrepare`.

**Cost.** Other awake apps of that slot may start unprepared.
