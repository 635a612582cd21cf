# A box that cannot open volumes keeps their apps dark, and their visitors waiting (fixed)

**Found by** an independent test of the core, on 0.7.0, as `box-without-its-volume-bucket-keeps-apps-dark`.

**How it showed.** One box's requests for `volumes/` failed while its beats landed. An orphan that it inherited stayed dark for the 255 s that were watched, beside a healthy box. `status` exited 0, and visitors had no answer after 120 s.

**Causes.**

- An opening that got no answer in 20 s was taken for an outage of the bucket, which counts against nobody.
- The box gave each visitor back after those 20 s. The edge took all but half a second of that for the app's start, and left it out of the hold.

**Fix.** If the box's lease was extended meanwhile, with no lapse and no ride, that opening is a failed start (`BoxContext.watchBeats`). So visitors get `app-failed`, `status` names the app, and another box is tried.
At the edge, a wait that ends in `bucket-away` counts in full against the hold. Other waits at a box are left out for one reply timeout at most, however often the request is given back (`RoutedRequest`).

**Cost.** An opening that was only slow failed too, [until that was fixed](slow-opening-is-a-failed-start.md).

**Tests.** `VolumeEditsTest.anAppLeavesAnHeirThatBeatsButCannotOpenItsVolume`, `VolumeTest.anOpeningThatGetsNoAnswerIsAFailedStartOnlyIfBeatsLandMeanwhile`, and `RoutedRequestTest`.
`BystandersUndisturbed` lets an app move after a failed start, and the model of the keeper now tells it of this kind.
