# F263: a drained box stood by while every hostname was dark

**Found by** an independent test of drains, on real processes. It is so in 0.4.0 too.

**How it showed.** The only other box beats, and its calls for bindings fail. It holds nothing, so it looks well, and is given the drained box's slots. They were dark for all 120 s watched.

**Cause.** The slots of an unwell heir that [lack a standby](F169-site-that-cannot-write-bindings.md) are tried by the unfit, but not by a box that was drained. Yet [the last box serves even so](F86-evicted-box-serves-when-it-is-the-last.md).

**Fix.** A drained box tries them too, unless it is shutting down or evicted (`Holdings`). It hands them over when the heir is well again. That only chooses who tries, and a claim proves what it did.

**Test.** `UnwritableBindingsTest.aDrainedBoxServesWhileTheOnlyOtherCannotClaim`.

**Cost.** A drained box may serve again without `undrain`, while no other can.
