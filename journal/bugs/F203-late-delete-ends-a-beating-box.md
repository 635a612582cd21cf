# F203: a late delete of an old beat ends the next box of that name (fixed where the store honours `If-Match` on a delete)

**Found by** a review of what the code assumes of S3. An attempt on real processes, which paused the warden, did no harm; the simulator shows it by delaying the request.

**How it showed.** A warden deletes the beat of a box that left two minutes ago, and the request is held up for a minute. A new box takes the name after 20 s. The delete removes its beat, and the box is
ended although every beat of it had landed.

**Cause.** The delete had no condition, on the belief that S3 has none. It has had `If-Match` on deletes since September 2025, and so has the stand-in store.

**Fix.** The delete names the version that the warden marked, and a 412 counts as done. A store that answers 501 gets plain deletes from then on, or its old beats would stay for ever.
The mark and the newcomer's wait remain, for such stores, for those that ignore the header, and for 0.4.0 wardens.

**Tests.** `AutoscalingTest.aLateDeleteSparesTheBeatOfTheNextBoxOfThatName`, and one each in `S3BucketTest` and `StoreContract`. The simulator's quirk `DELETES_BLINDLY` keeps the old case in campaigns, which reach it through the fault `DELETE_OUTLIVES_ITS_BEAT`,
and `aDeleteThatLandsOnALiveBeatCostsARestartAndNothingElse` holds what happens there.

**Cost.** None expected; not measured.
