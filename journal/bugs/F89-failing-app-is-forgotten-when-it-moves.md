# F89 and F90: failing apps were reported as healthy

**Found by** an independent test of the reports.

**How they showed.** Once a broken app's slot had moved, `status --strict` exited 0, though its next request failed (F89). Beyond 54 failing apps on a box the rest counted as healthy, and 20 failing apps pushed the busiest out of
`apps top` (F90).

**Cause.** A box reported only what its own requests had met. And one budget of 4 KiB served every reason to name an app, and was cut without a word.

**Fix.** An heir reports the apps for which the slot was moved, until they answer or ten minutes have passed. The 20 busiest are always named; apps in trouble and apps with streams have 32 KiB each. If that is too little, a last entry
counts the rest, and an app of that box which is not named "may be failing". It is an ordinary entry, so that a 0.4.0 `status` shows it too.

**Tests.** `FleetReportsTest.anAppThatMovedForFailingIsNamedUntilItAnswers` and `AppLoadTest.failingAppsDisplaceNoOtherAndAListThatIsCutSaysSo` fail on 0.4.0. The three cases and their controls pass.

**Cost.** A beat grows by about 80 bytes for each failing app and 40 for each with a stream. If the slot moves again for another reason within the ten minutes, the app is forgotten until its next request.
