# K28: slots move as unreachable after an outage, with no path cut

**Found by.** The soak of 600 boxes on one machine; see [the release check](../release-check.md).

**How it showed.** The requests held through a 22 s outage overloaded the machine. Recovery took 44 s, 15,295 requests failed, and 638 slots were handed over as unreachable.

**Cause.** Likely, but shown only in the simulator: an edge fails a box that is silent for half a second, and holds its reports back only while its *average* round trip is slow.
Where load slows some boxes and not others, the quick ones answer most pings. With 30 boxes whose answers were 0 to 1.5 s late for 15 s after an outage, 8 slots moved. With 0 to 4 s, there were 121 releases.

**Wrong guess.** That paths which all heal together get the last boxes blamed. Six simulated cuts of every path, of 5 to 22 s and with one to three edges, moved nothing.

**Tried.** No reports for 10 s after the bucket returns. That moved nothing at 1.5 s, and still made 80 releases at 4 s. It only moves the limit, and was not kept.

Judging strain by the share of boxes that answer late was weighed next. A box that is 3 s late loses its link and gives no answers at all, and in its first second it looks just like one that is cut off. Only the outage tells them apart.

**Fix.** During an outage, and afterwards for twice its length and 60 s at most, an edge reports a box only once it has failed for 30 s without a break, or another edge reports it (`OutageSurge`).
The limit is for each box, so outages that keep coming cannot hide a cut.

The first version left four of six cut boxes with their slots after 50 s: a box read the reports after 24 s, and then not until 48 s. That gap grows by only a fifth once it is over 5 s.

**Tests.** `boxesThatAnswerLateAfterAnOutageKeepTheirSlots` and `aPoolThatIsCutOffIsEmptiedInTimeThoughOutagesKeepComing` in `PartialLossTest`.

**Cost.** A box that really is cut off in that time hands its slots over after 30 to 50 s, and not 3, and an edge that is at fault turns unready as much later.

**On real processes** the bug did not show with either release in [six runs of 600 boxes](../outage-drills.md) on 32 cores. The soak on 8 cores was not run again.
