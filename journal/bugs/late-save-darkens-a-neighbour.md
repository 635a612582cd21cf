# A late last save kept a neighbour dark

An independent record of a fleet under faults found it, with `late-save-darkens-a-neighbour` and `late-save-holds-a-neighbour-without-end`.

**How it showed.** A box was drained while one app's last save took a minute or more. A neighbour with no volume was dark until the save had landed.
If it took 7 s to stop, 52 of its 125 requests got 503. If both apps had a `stop-timeout`, 136 of 215 waited for over 25 s, and up to 92 s.

**Cause.** `SlotApps` had two lists of apps that were stopped in an open slot: those stopped first, and those still stopping when the handover was called off. An app left neither until all had stopped.

**Fix.** `Departure` has one list, and [one rule](../waiting-for-a-slow-neighbour.md): an app that has stopped while a slow stop goes on serves again.
In one run of each script no request failed, of 143 and 216, and the slowest took 7.5 s and 5.2 s.

**Cost.** Such a neighbour is started and stopped once more, and the move waits for that stop.

**Test.** `DepartureTest`, and `NeighbourOfALateSaveTest` with the checker `NeighboursServe`. The simulator has no app with a `stop-timeout`, since `BystandersUndisturbed` does not know that those stop first.
