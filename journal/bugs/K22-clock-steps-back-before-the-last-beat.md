# K22: a step back of the store's clock delays a seal after an outage

**Found by** the simulator's campaign, seeds 75057746 and 75059785.

**How it showed.** The store's clock steps back, a box beats once more and dies, and an outage begins before a warden has listed that beat. The death was known 22 s after the return, against 15.

**Cause.** The last progress mark found the box beating, and the beat's stamp is long before that mark. A beat that was put back looks the same, and its box may have stated a longer lease since, so it was watched for 20 s.
The predecessor's stamp was blamed at first, but is forgotten after such an outage.

**Fix.** A beat says when it was sent by the clock of the last mark that its box had read (`sentAfter`), which the step does not touch. If the clock has stepped back since the mark, the version is only doubted.
Its body then decides: one as new as the mark is watched for its own lease, and any other for 20 s as before. Marks hand the doubt on. The death is known within 10 s in twelve draws.

| other option | why not |
|---|---|
| Ignore a mark from before a step | A beat that really was put back would be sealed on less proof. |
| Compare the sequence with the predecessor's | Wardens read only the beats that are late. |
| Date it by the revisions that it names | In a large fleet they are over 10 s old. |

**Tests.** `ClockStepsBackTest`. Its second test puts a beat back during such a step.

**Cost.** About 26 bytes a beat. A beat of 0.4.0 has no such field, and is watched for 20 s. A warden of 0.4.0 that takes the watch over ignores the doubt, and waits for the stated lease. The models and the planted bugs are unchanged.
