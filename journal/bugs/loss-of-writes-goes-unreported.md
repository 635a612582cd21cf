# Some losses of unsaved writes went unreported

**Found by** the author of the reports of lost writes, by reading. Tests then showed the cases.

**How it showed.** A box gave up writes that no reply had confirmed, and:

- `status` forgot the loss once that box had exited, been upgraded, or started again.
- `evict` exited 0.
- Nothing was reported if the keeper died within a second of the change, or if the change was lazy and its app was not stopping.

**Cause.** A loss was told only in the agent's beats, and a new incarnation replaces the last of those. An eviction bars the beats before the loss happens. The agent looked at the keeper's count of changes about once a second, and a dead keeper's count was wiped.

**Fix.**

- `status` also reads the beats that were sealed in the last hour, which costs one read for each. An agent passes its losses to its successor in an upgrade.
- A new incarnation repeats the losses of the beat that it replaces, from its first beat on. Each is dated by that seal, so that restarts cannot keep it for ever.
- An agent that seals its own incarnation puts its losses into the seal, and says there that no volume is open. That is the one write that an evicted box still makes, and `evict` reads it.
  If somebody else sealed the box while it had volumes open, nobody can know what was unsaved. `evict` then says so, and exits 1.
- The keeper's shared memory has a count of all the app's changes, lazy ones too, which nothing wipes. It costs one store for each call.
  A volume that ends under a writable mapping counts as a loss, since nobody has looked at those pages.

**Rejected.** To have the heir tell of an evicted box's loss. The heir sees only what was saved.

**Tests.** In `LateSaveTest`, those that begin with `statusShowsALossAfter`, and `soDoesAnEviction` with the two after it. In `LastSaveTest`, `aChangeJustBeforeTheKeepersDeathIsCalledALossToo` with the two after it.
