# K22: a step back of the store's clock delays a seal after an outage (open)

**Found by.** The simulator's campaign, seeds 75057746 and 75059785.

**How it shows.** The store's clock steps back, a box beats once more and dies, and an outage begins before a warden has listed that beat. The death is not known within 15 s of the return.

**Cause.** The beat's stamp is older than its predecessor's, as that of a beat which was put back would be. Its box may then have stated a longer lease since, so the beat is watched for 20 s (`BeatAge`).

**Tried.** No fix. A shorter watch on the stamps alone would seal on less proof.

**Left to try.** The body's sequence tells the two cases apart, if the warden has read the predecessor's. Wardens read only the beats that are late.

**Test.** `aDeathIsKnownSoonAfterAnOutageThoughTheStoresClockSteppedBack` in `KnownGapsTest`, expected to fail.
