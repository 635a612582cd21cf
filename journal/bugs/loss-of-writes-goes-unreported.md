# Some losses of unsaved writes go unreported

**Found by** the author of the reports of lost writes, by reading. Tests then showed each case but that of lazy changes.

**How it shows.** A box gives up writes that no reply had confirmed, and:

- `status` forgets the loss once that box has exited, or has been upgraded in place. The box's log still has it.
- `evict` exits 0.
- Nothing is reported if the keeper dies within a second of the change, or if the change was lazy and its app was not stopping.

**Cause.** A loss is kept only in the agent's memory, and told only in its beats. An eviction bars those beats before the loss happens. The agent looks at the keeper's count of changes about once a second, and a dead keeper's count cannot be read.

**Not tried.** The first two need a record in the bucket that outlasts the box, which an evicted box could not write: its heir would have to. The third needs a count that outlasts the keeper.

**Test.** These are expected to fail: `LateSaveTest.statusShowsALossAfterItsBoxHasExited`, `statusShowsALossAfterItsBoxWasUpgraded` and `soDoesAnEviction`, and `LastSaveTest.aChangeJustBeforeTheKeepersDeathIsCalledALossToo`.
