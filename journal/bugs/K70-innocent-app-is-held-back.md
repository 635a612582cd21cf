# K70, N17, N33: an innocent app is held back for good (partly open)

**Found by** the simulator, and by an outside case that pauses one app's box five times (`a5-busy-apps-outrun-the-guard`).

**How it shows.** After three kills of its box, each a few seconds after it started, an app gets 503 `held-back` until `apps restart`.

**Cause.** A dead box cannot say what killed it, so heirs go by [which app ran at each death](../harmful-apps.md).

**Fixed, wherever evidence tells the two apart.** The tests are in `HarmfulAppTest`.

| case | evidence | test |
|---|---|---|
| N17 | The box died before the app was ready. | `aSuspectWhoseBoxDiesBeforeItHasStartedIsNotHeldBack` |
| N33 | The app ran for longer on a living box between the deaths. | `anAppThatRunsLongerOnALivingBoxBetweenTheDeathsIsNotHeldBack` |
| Random deaths in a small fleet | The app had run for clearly different times at the first two. | `FellowTravellersTest` |
| [A new fleet, or a move](innocent-app-waits-or-is-held-back.md) | Most apps of the first box were as young, or the app was young at the second only since it had been moved. | `FellowTravellersTest` |
| [G450](G450-cut-off-box-counts-against-an-app.md) | The box had only lost the bucket, and says so. | `boxesThatOnlyLoseTheBucketCountAgainstNoApp` |
| [G451](G451-sleeping-app-is-held-back.md) | The dead box's successor says what its beat had listed. | In `KnownGapsTest`, `anAppThatSleptThroughTwoDeathsIsNotHeldBackForTheThird` |

**The rest has no fix.** Take two fleets. In one, the app cuts its box's power 4 s after it first serves. In the other, a tester does so at the same moments.
A box without power writes and sends nothing, so up to the third death every object, message and clock reading is the same in both. Any rule therefore does the same in both.
If it starts the app again, the first fleet loses a fourth box, and 0.6.0 promises that this hold is for good. If it does not, the second has an innocent app dark.
Whether boxes come back, or how many are left, says what a try would cost, and nothing about the app. So the released promise decides.

Seed 9212465 of 6c5d6877 breaks `BlameHasCause` for the same reason. Twice in a row an app's turn was stored, and its box died before starting it. An app that kills before any further write or beat leaves the same objects.
Demanding a write after the start would let that app take every box. `KnownGapsTest.norIsOneWhoseBoxesDieAsTheyStoreItsTurn` shows it, and is expected to fail.

**What lost.** Commit 94d5c1ba ended every hold in a retrial: after 10, 20 and 30 s, ten minutes, two hours and then daily, while the fleet had two thirds of its boxes.
An innocent app was served within a minute of each of five kills. But a harmful one caused seven deaths in 42 minutes, took 5 boxes of 12 for good, and never stopped.
Three fault tests had to be eased for that. It was undone, and those tests and the manual's text are as in 0.6.0.
Retrying only after power cuts whose boxes came back would have passed the tests of both, since no test had such a harmful app. `boxesThatComeBackDoNotEndItsHold` now has one.

**No hold is for good in 0.7.0.** A firm hold ends in a retrial after 15 minutes, and each relapse makes the pause four times as long, up to a day. The binding keeps the hold under
`retried` until the app has run for five minutes, and any crash of its owner until then is a relapse. That needs no write before the start, so it also catches an app that kills at once.
Its price is that an app which sleeps through its retrial is blamed for its box's next death, and waits one more pause.

| what 94d5c1ba lost on | now |
|---|---|
| A harmful app took 5 boxes of 12 for good | A second retrial waits until some box has joined since the last one's death. So all retrials together keep one box down at most. |
| It caused seven deaths in 42 minutes | Four by then, and six in the first day if boxes come back. |
| Three fault tests were eased | None is. Each has the harmful app's cost fixed for at most 15 minutes. |
| | An innocent app is dark for 15 minutes, and not for one. By the argument above, any shorter pause costs a harmful app's next box as much sooner. |

The tests are `noHoldIsForGoodAndAnAppThatPassesItsRetrialIsFree`, `allTheRetrialsOfAHarmfulAppKeepOneBoxDownAtMost` and `aFleetsLastBoxIsNotRiskedUntilAnotherIsBack` in `HarmfulAppTest`.
A move to another slot ends a retrial, as if it had been passed.

**The checker.** `BlameHasCause` asked the product whether other deaths had ended a hold, and never looked at a write that dropped one.
It now demands an order for that app, or another box's death, for both. It accepts a retrial only 15 minutes or more after the last death.

**What is open** is the wait of 15 minutes. It is shown by `anAppWhoseBoxIsKilledThreeTimesJustAfterItStartsIsServedAgain` and `andSoIsOneWhoseBoxesAreBroughtBack` in `KnownGapsTest`, which are expected to fail.
