# F108: a stopping box stranded its slots when all others were on probation

**Found by.** An independent test of the core.

**How it showed.** A box got SIGTERM with one slow request open. Its other apps were dark for 12 s beside a healthy box, and 23 of 155 requests got 503 `no-owner`.

**Cause.** Wardens named new heirs for a leaving box only if some box was fit. A box that shuts down releases its slots regardless.

**Fix.** The slots of a box that is shutting down go to the best that is left, as orphans do.

**Test.** `aBoxThatShutsDownHandsOverToOneOnProbationIfThereIsNoOther` in `PlannedMoveTest`.

**Cost.** None. The same boxes got those slots after the seal.
