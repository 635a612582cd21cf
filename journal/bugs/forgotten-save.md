# An heir serves a volume whose last saves the store has forgotten

**A stated limit.** `ForgottenSaveTest.nobodyTellsTheHeirIfTheEdgeDiesWithTheBoxBeforeABeat` shows it, and is expected to fail.

**Proof.** Take two histories. In one the owner dies just before a save. In the other the save lands, its reply leaves, the box and the edge that carried the reply die before the next beat, and the
store forgets the save. The bucket and every living node are the same in both. The heir must serve in the first, so it serves in the second.

**What is noticed.** The owner's next save is refused. An heir refuses a head that is older than the app's record, the owner's last beat, or a reply that a living edge has carried.
[The design](../forgotten-saves.md) has the costs.

The proof does not cover [saves that a beat, an edge or a node's disk knew of](heir-misses-a-known-save.md). Those are found, even after the heir has opened the volume.
