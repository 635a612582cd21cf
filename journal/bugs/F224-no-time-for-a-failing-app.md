# F224: `hosts show` does not say since when a failing app is dark (open)

**Found by** an independent check of the promises, in 3 of 3 runs.

**How it shows.** It gives `dark: true` and the reason, but `dark_since` is null. By reading, so it is for an owner that edges cannot reach or that has just restarted, and for a move that is stuck.

**Cause.** The bucket holds no time for these. A beat has an app's trouble and not its age, an edge's report is dated anew at each renewal, and a row has no date.

**Left to try.** Add the age to the beat's entry for the app, and a first date to the edge's report. A stuck move would need a date in the catalog. None of this has been tried.

**Test.** `hostsShowSaysSinceWhenAFailingAppIsDark` in the protocol's `KnownGapsTest`, expected to fail.
