# F246: a leftover or a neighbour held up all of a box's apps

**Found by** reading, and shown on real processes. An independent test of apps and drivers found the first too.

| how it showed | cause | fix |
|---|---|---|
| A driver listed an app that it could not kill. No other app woke, and a second stray app was never frozen. | Every start, and the next search, waited until all leftovers were confirmed gone. | Leftovers are kept by name. Only a start of that app waits, and they count in the time to freeze. A new agent waits for one attempt on each. |
| Beside four programs that only fork, among 1,500 processes whose ids had wrapped, an app's next run came up to 2.7 s after its end, for 0.3 s. With 700 processes it was 0.5 s at most. | A sweep proves a run gone only by a listing of `/proc` from which no process has vanished, since that one might have been the app's, and have forked. | A run is also gone if its first process has exited and each of the guard's orphans is another run's. Only the guard clears those away, so none can vanish while it looks. |

A new agent's search for a command's leftovers still needs a complete sweep, since they do not descend from its guard. So does an agent that has lost its guard. Neither was tried beside such a neighbour. A box with cgroups needs no sweep.

**Tests.** `GuardedDriverTest.leftoverThatCannotBeKilledHoldsUpOnlyItsOwnApp`, seen to fail while any leftover holds up every start. `IncompleteSweepsTest`, seen to fail without the proof by descent, and also if that ignores orphans.

**Cost.** None that is known.
