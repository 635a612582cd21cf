# F169: a site that beats and cannot write bindings keeps orphans for over 60 s (fixed)

**Found by** the simulator's campaign at the reference size, seed 1070600014 at 7e5aee6, with the new fault `BINDINGS_UNWRITABLE`. All figures are simulated.

**How it showed.** A third of 600 boxes lose their writes of bindings when most slots have been claimed. The last slot had an owner after 64 to 79 s.
Small forms were seed 1070705073 at 7570067, and seeds 1071544645, 1071660627, 1071663732, 1071669895, 1071672862 and 1071679723 at d438075. Each has that fault on several boxes.

**Causes and fixes.** None touches what a claim or a seal must prove: they only choose who tries.

| cause | fix |
|---|---|
| A box said nothing until a claim had hung for 15 s, so each box that only looked well cost 15 s. | It goes on probation after eight resend times, usually 4 s, if its beats land and no binding is throttled. That brings in standbys, and empties nobody. |
| Emptying an unwell heir named a new heir and dropped the standby, so the chain began again. | The standby becomes the heir, as after a death. |
| Standbys were drawn from the same site. | For an heir on probation, they come from pools with few such boxes. |
| With every other box unwell, on probation or unreachable, no standby was named. In seed 1071544645 two boxes on probation could have claimed. | The slot of an unwell heir is opened to all, with the heir in the standby's place. The unfit try it after 5 s. A 0.4.0 box reads that as an ordinary open slot. |
| A box tried only twice its share of open slots, which in a small fleet may leave some out. | It tries as many as a second of the spare rate allows, if that is more. |

The same four draws take 11 to 23 s; without the rule about pools, 23 to 38 s.

**A wrong step.** With standbys gathered in one pool, levelling took them for load and moved slots that were served, whose releases then hung. `whenNoBoxCanWriteABindingOnlyTheDeadBoxsSlotsGoDark`
caught it. Levelling does not count standbys' slots.

**In the worst brown-out** the first fix was not enough. One death was rebound in 41 s (56 s before), and the orphans of 10 to 200 deaths mostly waited for minutes, as they had before.

| step, each added to those before | 10 to 40 deaths | 200 deaths |
|---|---|---|
| On a slow bucket such a box stays on probation and is not emptied. It closes no slot anyway, and the heirs' polls filled the bucket. | No miss, but slots keep going dark again | Missed |
| Probation lasts as long as the claim hangs. One late beat had ended it, and standbys then handed their slots back. | 35 to 40 s | 62 and 72 s |
| On a slow bucket, boxes leave open slots to the named standbys when more are opened at once than one box would try. | 36 to 48 s | 40 to 50 s |

With 100 deaths it takes 44 to 53 s. Without the first step, the other two missed in two draws of four. Polling for a release every 15 s did not help, and was not committed.

**Bugs that these fixes caused.** An independent test on real processes found the first three, and the simulator at 3,000 boxes the last. Those three have tests in `UnwritableBindingsTest`.

| bug | fix |
|---|---|
| An unreachable owner whose release came late stood in for its own slots, and took them back from an unwell heir. | The heir's 5 s count from when a stand-in sees the slot unowned. An owner stands in only after its release. |
| Two boxes with a failing health command barred their pool from standing by, so a dead box's slots piled on a small pool and bystanders were moved. | Only probation counts, only for the slots of heirs on probation, and only if the other pools have a third of the able boxes. |
| A box that joined after a slot came to lack a standby never tried it. | It looks at all such slots when it joins. |
| In [K20](K20-third-of-3000-boxes.md)'s case, 150 boxes whose retries waited for their turns went on probation, and the last orphan waited about 90 s. | Under a throttle, four copies of the write must have gone unanswered. `ProbationTest.aClaimThatOnlyWaitsForItsTurnUnderAThrottleEarnsNoProbation` has it at a tenth of the size: in six draws, 4 to 12 of 200 boxes went on probation without the fix, and at most one with it. The test allows two. The one that was examined was not writing yet, had been calling for over 8.8 s, and did not count itself as throttled, so the fix does not cover it. |

**Tests.** In `UnwritableBindingsTest`: `orphansAreReboundThoughASiteCannotWriteBindings`, `aSiteIsReplacedWhileAnotherCannotWriteBindings`, `theOneBoxThatCanWriteBindingsTakesTheOrphansThoughItIsUnwell` and
`anOrphanIsTakenAgainWhenTheBoxThatStoodInDies`.

**Cost.** If writes of bindings stall for 4 to 15 s in a failover, standbys read the slots of those heirs, and an orphan may move twice. In a brown-out, the slots of many standbys that die wait for the next standby, and not for any box. Neither is measured.
