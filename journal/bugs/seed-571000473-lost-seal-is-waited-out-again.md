# A seal that is deleted is waited out again (fixed)

**Found by** seed 571000473 of the `files` campaign, which fails `DeathKnownIn45` at 77712905.

**How it showed.** A box was sealed while the store gave a false 404 for the roster, so the roster could not record it. A late delete then removed the seal. When the roster was back, 42 s after the seal, the box stayed listed for over 15 s more.

**Cause.** The warden had read the seal, and forgot it when it found the key empty. It wrote an eviction with the longest lease, as for any lost beat, and watched that for 20 s.
It could not begin sooner, since nothing is written in a beat's place while the whole bucket may be lost.

**Fix.** A warden remembers the last seal that it has read. If that was the last version that it saw before the loss, it writes the seal again (`Sealer`). It does not just drop the member, since on a store whose `If-Match` creates, the box could beat again meanwhile.

**Cost.** On such a store, a paused box could wake and beat after its seal was deleted, and have that beat deleted too, all between two listings. It would then be sealed while its lease ran.
A seal that is lost before the roster has it is already outside the promises, and outside `handover.pml`, which is unchanged.

**Test.** `LostBeatTest.aSealThatIsLostBeforeTheRosterRecordsItIsNotWaitedOutAgain` failed before. The seed passes with the fix, and has the same trace up to it.
