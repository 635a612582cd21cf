# K19: a rejoined heir claims its oldest orphans too late

**Found by** the simulator's campaign at the reference size, seed 79500009; see [late claims](../late-claims.md). All figures are simulated.

**How it showed.** 600 boxes have 16,384 slots. One site is cut off, a brown-out begins, and as that site returns a second is cut off. The longest wait was 80 to 88 s in four draws.

**A wrong guess.** Only the order of a box's claims was blamed. But the bucket stood half idle while some boxes still had their whole share to claim.

| cause | fix |
|---|---|
| A claim failed once, and its retry waited 2 s for the budget. The box took that for an outage and cut its pace to a fifth, so the next retry waited longer. | Paced calls show no outage, and the pace is cut only after one that lapsed the lease. |
| A box that fell behind raised its estimate of the fleet's work to match, and so stayed behind. | The estimate falls at one rate for all. A box with more left than its share goes up to twice as fast. |
| A standby that was made heir still counted one request for each slot, and needed two. | It queues again. |
| Claims and standbys' reads crowded out the seals. | They get half while a seal is due. |
| Nothing told an heir which slots had been dark the longest. | The roster says when each slot got its last two heirs (`HeirChanges`). Those that another heir was given lately go first, last in its queue first. |

| each step added to those before | longest wait, second cut at 30 s | at 24 s |
|---|---|---|
| The first fix | 79 to 82 | |
| A box that is behind catches up | 52, 68 | |
| Inherited slots first, oldest first | 50 to 61 | 60, 60 |
| Promoted standbys count two, and the last in the queue goes first | | 59 to 62 |
| Half while a seal is due | 53 to 54 | 57 to 61 |

**Tried.** Slots that were found to be held went behind all first tries: no gain. Oldest first repeats the dead heir's order, so it reaches the unclaimed last. A fifth of the rate while a seal is due gave 63 to 67 s.
An estimate that fell with the box's own share of failures cancelled the catching up.

**What is left** is [K21](K21-many-slots-in-a-brown-out.md): with the second cut at 22 s, one draw of four took 67 s.

**Tests.** `ManyOrphansTest.orphansAreReboundThoughTwoSitesAreCutOffInTurnInABrownOut`, and in `BudgetTest`, `aRetryThatWaitsForItsTurnIsNoOutage` and `aBoxThatFallsBehindFinishesWithTheRest`.

**Cost.** A snapshot of the roster grows by about 11 bytes a slot. 0.4.0 drops the field, which costs only the order.
