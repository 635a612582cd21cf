# A job ran for a time that it should have skipped

**Found by** an independent test of the clients (`move-runs-a-time-that-was-skipped`).

**How it showed.** Jobs ran for a time that fell in a suspension, in their own try, or before their creation.

**Cause.** A new owner makes up for the last minute. A skipped time left no record, and whether a schedule was new was guessed from the orders in the binding.

**Fix.** Format 5 stores both facts. A command that sets or resumes a schedule writes the store's time beside its change, and no box makes up for anything earlier. A job's result names the last time that came during one of its tries.

**Cost.** One more write of the binding when a time is skipped. A cluster of format 4 keeps the old behaviour until `cluster upgrade`.

**Tests.** `UnaskedWakesTest.anHeirMakesUpForNoTimeFromBeforeTheScheduleWasSetOrResumed` and `JobTest.norDoesItsNextBoxMakeUpForTheTimeThatWasSkipped`.
