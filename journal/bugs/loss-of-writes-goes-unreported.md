# Some losses of unsaved writes go unreported

**Found by** the author of the reports of lost writes, by reading. Tests then showed each case but that of lazy changes.

**How it shows.** A box gives up writes that no reply had confirmed, and:

- `status` forgets the loss once that box has started again. The box's log still has it.
- `evict` exits 0.
- Nothing is reported if the keeper dies within a second of the change, or if the change was lazy and its app was not stopping.

**Cause.** A loss is told only in the agent's beats, and a new incarnation replaces the last of those. An eviction bars the beats before the loss happens. The agent looks at the keeper's count of changes about once a second, and a dead keeper's count cannot be read.

**Fixed so far.** `status` also forgot a loss when the box exited, or was upgraded in place. It now reads the beats that were sealed in the last hour, which costs one read for each. An agent passes its losses to its successor.

**Not tried.** A new incarnation could repeat its predecessor's losses, but must do so from its very first beat, or a command would take them for new. An evicted box can write nothing, so its heir would have to. The third case needs a count that outlasts the keeper.

**Tests.** `LateSaveTest.statusShowsALossAfterItsBoxHasExited` and `statusShowsALossAfterItsBoxWasUpgraded` pass. These are expected to fail: `statusShowsALossAfterItsBoxWasRestarted`, `soDoesAnEviction`, and `LastSaveTest.aChangeJustBeforeTheKeepersDeathIsCalledALossToo`.
