# K60: `recover` drops the state of an app that was imported again

**Found by** the simulator, seed 7004516 at fc99ff36.

**How it showed.** An app was deleted, imported again under its old id, and committed. The catalog then went back to just after the deletion, and `recover` dropped the new state.

**Cause.** State of a deleted app was always taken for an old binding's.

**Fix.** A deletion leaves a fence in its slot. State is dropped only if it lies in that slot and has no fence. Any other comes back as an app with no hostname, and `recover` names it.
So an old binding can now bring back a deleted app that had once lost a hostname. That is the lesser harm: it can be deleted again.

That left one case. If the catalog went back to the moment in which the deletion was under way, the deletion was finished, by `recover` as by any edge, and took the later state with it.

**Fix, in 0.7.0.** An import refuses the id of a deleted app, even with `--adopt`. Skipping the drop where the slot has the deletion's fence lost on paper: taking the app's hostnames leaves the same fence.

**What is left.** The catalog forgets a deleted id after 10,000 versions, or once another app of that name is made in its slot. The case then needs an import of that id, and a store that goes back past both.

**Test.** `TornCopyTest.anAppThatWasImportedAgainAfterItsDeletionKeepsItsNewState` and `AppIdsTest.aDeletedAppsIdNeverReturns`.
