# K36: an app that did not start failed for 3 s longer under --app-prepare

**Found by** the audit, seeds 293421 and 303398. Its check was then loosened by those 3 s.

**Cause.** The owner served on for `--prepare-lead` before every planned move, even one made because an app of the slot does not start there.

**Fix.** A slot with a failing app moves with no lead. The audit's check is as strict as it first was.

**Test.** `PreparedTakersTest.anAppThatFailsOnItsBoxWaitsForNoTaker`.

**Cost.** Since 0.7.0 a slot that is drained waits for its healthy apps, even if it has a failing one too. An app that is moved because it fails still waits for nothing.
