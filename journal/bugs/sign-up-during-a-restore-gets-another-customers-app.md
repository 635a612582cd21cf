# A sign-up during a restore got another customer's app

**Found by** an independent test of the operator's tools (`sign-up-during-a-restore-gets-another-customers-app`).

**How it showed.** While `restore --app` brought back a deleted app, another customer created one of that name. He got 201 and the deleted app's id, and then its state, files and secret.

**Cause.** The restore made a row that was "being created", and any create may finish such a row.

**Fix.** The row has the status `RESTORING`, and only a restore finishes it. A create finds the name taken.

**Not built.** A create could replace any unfinished row with one of its own. That needs no new status, but a sign-up would delete a restore, and two creates each other. A mark in the app's slot comes one write after the row, and leaves a window.

**Cost.** Restoring a deleted app needs format 5.

**Tests.** `VolumeBackupTest.aSignUpNeverFinishesARestoreAndGetsItsApp`, and `OneNameTest`.
