# K28: slots move as unreachable after an outage, with no path cut (open)

**Found by.** The soak of 600 boxes on one machine; see [the release check](../release-check.md).

**How it showed.** The requests held through a 22 s outage overloaded the machine. Recovery took 44 s, 15,295 requests failed, and 638 slots were handed over as unreachable.

**Cause.** Likely, but shown only in the simulator: an edge fails a box that is silent for half a second, and holds its reports back only while its *average* round trip is slow.
Where load slows some boxes and not others, the quick ones answer most pings. With 30 boxes whose answers were 0 to 1.5 s late for 15 s after an outage, 8 slots moved. With 0 to 4 s, there were 121 releases.

**Wrong guess.** That paths which all heal together get the last boxes blamed. Six simulated cuts of every path, of 5 to 22 s and with one to three edges, moved nothing.

**Tried.** No reports for 10 s after the bucket returns. That moved nothing at 1.5 s, and still made 80 releases at 4 s. It only moves the limit, and was not kept.

**Left to try.** Count a late answer as proof of a path, and judge strain by the share of boxes that are slow. The 44 s were not looked into.

**Test.** `boxesThatAnswerLateAfterAnOutageKeepTheirSlots` in `KnownGapsTest`, expected to fail.
