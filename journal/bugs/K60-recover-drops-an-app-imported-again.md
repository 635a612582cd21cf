# K60: `recover` drops the state of an app that was imported again

**Found by** the simulator, seed 7004516 at fc99ff36.

**How it showed.** An app was deleted, imported again under its old id, and committed. The catalog then went back to just after the deletion, and `recover` dropped the new state.

**Cause.** State of a deleted app was always taken for an old binding's.

**Fix.** A deletion leaves a fence in its slot. State is dropped only if it lies in that slot and has no fence. Any other comes back as an app with no hostname, and `recover` names it.
So an old binding can now bring back a deleted app that had once lost a hostname. That is the lesser harm: it can be deleted again.

That left one case. If the catalog went back to the moment in which the deletion was under way, the deletion was finished, by `recover` as by any edge, and took the later state with it.

**Fix, in 0.7.0.** An import refuses the id of a deleted app, even with `--adopt`. Skipping the drop where the slot has the deletion's fence lost on paper: taking the app's hostnames leaves the same fence.

That left more than it seemed. The catalog forgets a deleted id in time, and `restore --app` brings one back at once. A test showed `recover` dropping such an app's new state in silence, in each of four placements.

**Fix, in 0.7.1.** `recover` finishes a deletion only in the deletion's own slots, and only if the binding shows nothing later: no fence above the catalog's version, and no sign that the state was dropped once already.
Any other state comes back as an app with no hostname. A deletion that was merely interrupted is finished as before.

**What is left,** by reading. If no node notices that the catalog went back, and nobody runs `recover`, an edge may finish the deletion. That is [K8](K8-unnoticed-restore.md).

**Tests.** In `TornCopyTest`, those from `anAppThatWasImportedAgainAfterItsDeletionKeepsItsNewState` to `butADeletionThatWasOnlyInterruptedIsFinished`, and `AppIdsTest.aDeletedAppsIdNeverReturns`.
