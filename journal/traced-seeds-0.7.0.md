# Seeds that failed while 0.7.0 was built

Six fresh seeds failed as standing heirs, early runs and volumes arrived. A seed belongs to a commit, so each was replayed where it had failed, and again there with only its fix.
The guess was that the new features had caused them. Most were older, and the new traces had merely reached them.

| seed, at | checker | cause | fix |
|---|---|---|---|
| 393, 46a4fc31 | `DeathKnownIn45` | An agent under 30 s old dated its beats only by the last revision but one. It alone saw the last before an outage, so no warden could date its beat, and a lease of 20 s was watched anew. | A young agent also gives its oldest revision. The seal came 4 s after the outage. |
| 701010, c0f21f5e | `DeathKnownIn45` | The source of a move gave false 404s for the dead box's beat. No node can act on that, but the checker asked only the target whether the key was hidden. | The checker asks the bucket in which the key lies. So does `ReboundIn60`. |
| 710594, 73c96e63 | `JobsHold` | The heir of an app that was sent away makes up for its latest time. The store's clock had gone back past a yearly job's time, so that was last year's. | No such time is made up for if the job's result is later than the clock. |
| 730060, 1d12ae58 | `StartsKillNothing` | A start of unknown size took memory that a slow start was owed. Two apps gave way and were slow to stop, and the start grew into what they still held. | Once the slack is touched, a start that cannot finish in what is free is killed, and queues again. |
| 730601, 1d12ae58 | `EarlyRunsHold` | Under a lease of 2 s, an app that harms after 1 to 5 s had run for a whole lease. | 690c614e, [a suspect's turn](early-runs.md#harmful-apps) |
| 820134, 537ac797 | `TakersAreReady` | The owner was unreachable, and such an owner waits for no taker, since its apps are dark. | 1d12ae58, in the checker |
| 910260, 6b64de27 | `ConstraintsHold` | A version with a new constraint was marked as failed before its box heard of it. The fallback's lower number made the order look stale, so the old run went on in a forbidden pool. | Orders are compared by the version that is wanted. |
| 940598, c3abee89 | `NoCrash` | One move left a vacancy, which stands for no binding, and the next froze and copied it. The simulator took the copy for absent, and the frozen one for a binding. | It takes both for absent. Only that seed shows it: a mover skips a vacancy that it merely lists. |

910260 came from 300 fresh small seeds. 300 with volumes found nothing, and with all these fixes, nor did 400 more small ones.

For 730060, two other fixes lost on paper. Killing the apps that are stopping would cost them their last commit. Counting on their memory for only a second would evict a whole box of apps that ignore the stop signal.

## A box that false 404s sealed

`FalseMissTest` passed or failed with the trace. A refused beat is followed by a read, and no beat is sent until that is answered. The read had the usual back-off of up to a second, so a box got six tries in four seconds.
It now has the beat's own back-off, which aims at the end of the lease. In 20 spells of 404s that end 0.8 s before the apps must stop, a box lapsed four times before, and never after.
With 0.6 s it lapsed nine times, and then once. Beating on during the read would close that too, but costs a refused put for each slow read in a brown-out.
