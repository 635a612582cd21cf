# A binding that the target lost was copied again from the source

**Found by** small seed 93106238 at 9b886861. The code is older than 0.7.0.

**How it showed.** During a `cluster move`, a box's claim landed in the target while its writes of bindings were failing. The store then lost that object. The next read brought back the frozen version, with the generation before the claim.

**Cause.** A writer is told of its success only once the frozen version is marked as outdated. But the marking failed, and the writer then learned of its success by reading.

**Fix.** Its reads of that key now wait for the mark too (`Crossing`). `move.pml` has no lost objects, and is unchanged.

**Test.** `CrossingTest.aWriterDoesNotReadItsWriteBackBeforeTheFrozenVersionIsOutdated`. The seed passes.
