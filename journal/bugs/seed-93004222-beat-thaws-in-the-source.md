# A late box wrote its beat over the frozen one in a move

**Found by** small seed 93004222 at 01722430. The code is older than 0.7.0.

**How it showed.** A box was cut off while a `cluster move` froze its beat. It came back, read the frozen beat, recognised it as its own, and wrote the next one in the source. The target could then have had an older beat than the source, and a seal there would not have stopped the box. The simulator stopped at the write, so that was not seen.

**Cause.** A frozen object refuses writers because none has its tag. But a frozen beat is shown with that very tag, so that reads agree with listings. A node tries the source first until its turn in the move comes, and one that has only just heard of the move has not had its turn.

**Fix.** A node remembers each beat that it has read frozen, and writes that one only across, in the target (`Crossing`). That restores what `move.pml` assumes, so the model is unchanged.

**Test.** `CrossingTest.aFrozenBeatThatWasReadIsReplacedInTheTargetEvenBeforeItsWritersTurn`.
