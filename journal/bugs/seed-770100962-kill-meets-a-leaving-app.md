# An agent crashes if it must stop while an app waits to leave its slot (fixed)

**Found by** seeds 770100962 and 770101053 of the `files` campaign, at 77712905. Both fail `NoCrash`.

**How it showed.** An incarnation ended, in one seed by an eviction, while an app that was leaving its slot waited for its last save. The agent threw `ConcurrentModificationException`.

**Cause.** `SlotApps.kill` went through its apps. Closing that app's volume ended the wait from within the call, which forgot the app.

**Fix.** Every loop there that tells apps to stop, leave or lapse goes through a copy. It costs nothing.

**Test.** `LastSaveTest.aBoxThatMustStopMeanwhileEndsThatWaitAndItsOtherApps`.
