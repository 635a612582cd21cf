# An outage cut an acknowledged upload, to an app with a volume or after an upgrade

**Found by** an independent test of the edge (`outage-cuts-an-acknowledged-upload-to-a-volume`). The journal had admitted the case of the upgrade, as X2.

**How it showed.** The client had its 200, and the app got 2.5 of 10 MB. It took an outage of over 20 s, and an app with a volume that reported progress as it read.

**Cause.** A lapse spared such an upload, but two other ways to drop a held reply did not. One was a reply that had waited 20 s for its volume. The other was a request that a retired agent carried, which the acting agent ended without knowing what it was.

**Fix.** A reply that cannot be saved is held for as long as its upload is still coming, and its failure no longer hangs up on the app. The acting agent tells the retired one of a lapse, and leaves the decision to it.

**Cost.** Such a reply's 503 or cut comes later than 20 s if the upload lasts longer.

**Tests.** `DeliveryTest.norDoesAVolumeThatCannotBeSaved` and `CarriedRequestsTest.aLongLapseLeavesItToTheLastAgentWhetherARequestEnds`.
