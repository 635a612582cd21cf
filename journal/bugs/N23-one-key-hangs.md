# N23: a commit that hangs on one key keeps its slot (partly open)

**Found by** the author of [the release through the beat](../release-through-the-beat.md), as two of its limits. Both were shown in the simulator only.

**How it showed.** One box's writes of one binding hang, as behind a proxy that has jammed on that path. Its apps cannot commit, for good, though any other box could.

**Cause.** The box tested its access on a key of no slot, and passed.

**Fix.** `HangingKeys` makes the same test on the hanging slot's keys. If that fails, the beat names the slot, and three peers test it too. Once one has passed for 10 s, the owner gives up that slot alone.
The test's write [cannot land](G430-test-of-a-key-could-overwrite-it.md).

| option that was not built | why not |
|---|---|
| The owner calls itself stuck | Peers would pass on the other key. A key that the store has locked for all would then go from serving to dark. |
| Peers add that key to their usual test | One locked key would make the whole fleet stuck. |

The first form put the slot into the beat's `trouble`. A warden of 0.6.0 reads that as an empty trouble which the roster lacks, and by its code would write the roster without pause. So it is a field of its own.

**Cost.** Two nullable fields. While a key hangs, up to four boxes each make about one more request in 2 s. The slot stays, as before, while the leading warden runs 0.6.0, or the box's calls for bindings are throttled.

**Tests.** `ReleaseThroughTheBeatTest.aSlotLeavesABoxWhoseCommitHangsOnThatKeyAlone` and `aKeyThatHangsForEveryBoxKeepsItsSlotAndMakesNoneStuck`.

## Open: a binding that is lost after it was disowned

It waits for `recover`, as a released one does. The box that gave it up must not write its copy back. Take two runs. In one, the binding is lost before any claim. In the other, an heir claims it, commits, and dies before its next beat, and the binding is then lost.
No object tells of that claim, so the first owner cannot tell the runs apart if the heir dies in both. In the second, its copy would silently drop a confirmed commit.

Only the word of every box that was a member since could rule that out, and only if none has died. That was not built: it is a round of the whole fleet, for a store that loses an object within the few seconds between two owners.

Such a claim is now served only once a beat has told of it, so the beats could rule out a commit. But a claim may have landed, and be about to be told, as the copy is written back. That would turn a lost binding, which is only dark,
into [a forgotten claim](K58-undone-claim-is-made-twice.md), which can have two owners. So this was not built either.

`aBindingThatIsLostAfterItWasDisownedIsServedAgain` is expected to fail. `butNotFromThatCopyIfAnHeirHasCommittedAndDied` holds any fix to the second run.

**Models.** In `disown.pml` a box may give a slot up at any moment, so a new reason to do so adds no run. It now also loses the binding, and breaks `WITHOUT_DROPPING_THE_DISOWNED_COPY`, which is the second run above.
