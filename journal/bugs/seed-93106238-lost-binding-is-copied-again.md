# A binding that the target lost was copied again from the source

**Found by** small seed 93106238 at 9b886861. The code is older than 0.7.0.

**How it showed.** During a `cluster move`, a box's claim landed in the target while its writes of bindings were failing. The store then lost that object. The next read brought back the frozen version, with the generation before the claim.

**Cause.** A writer is told of its success only once the frozen version is marked as outdated. But the marking failed, and the writer then learned of its success by reading.

**Fix.** Its reads of that key now wait for the mark too (`Crossing`). `move.pml` has no lost objects, and is unchanged.

**Test.** `CrossingTest.aWriterDoesNotReadItsWriteBackBeforeTheFrozenVersionIsOutdated`. The seed passes.

**A second reader** found one more way to that read. If the target lacks a key and the source has it frozen, the target is asked again, and that answer did not wait for the mark. A write that landed between the two was read back unmarked.
Both answers now take one path. `CrossingTest.norIfItsWriteLandsInTheMiddleOfTheRead` shows it. The same reader found nothing against [the fix before this one](seed-93004222-beat-thaws-in-the-source.md).
