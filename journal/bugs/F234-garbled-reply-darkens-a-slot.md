# F234: one garbled reply kept an orphan dark until `recover`

**Found by** reading `SlotReads`, and shown in the simulator. It was not tried on real processes.

**How it showed.** A box dies. The heir's first read of a binding has the right tag and a body that cannot be decoded. Every later read is sound, and the slot is never claimed.

**Cause.** An heir that has seen a binding lost takes only one that has changed hands since, so that it takes [no old copy](K15-owner-discards-the-only-copy.md). A dead owner's binding never changes hands.

**Fix.** The heir remembers the tag of the reply that it could not decode. A sound binding under that same tag is the same version, so nothing was lost or put back, and it is judged like any other.

**Weighed.** Believing a loss only at a second read would also cover a store that gives a 404 and leaves the key out of a listing, which breaks the promises' first assumption.
But an old copy that came between the two reads would then be claimed, so that case still takes `recover`.

**Tests.** `aVersionThatWasOnlyGarbledOnItsWayIsClaimed` in `LostBindingTest`. `anOldCopyThatIsPutInItsPlaceIsNotClaimed` now has a garbled case too.

**Cost.** None. The slot is dark until the heir looks again, after 10 s.
