# F134: slots moved as a cut of every path healed

**Found by.** An independent test of witnesses saw it once in three trials. The simulator then showed it in six of six.

**How it showed.** No edge reached any box, so nothing moved. As the paths came back over a few seconds, the last boxes handed their slots over as unreachable.

**Cause.** An edge kept its old report while boxes were returning only if it had been judged at fault. When all edges fail all boxes, none is.

**Wrong guess.** [K28](K28-slots-move-as-unreachable.md)'s cuts healed all at once. A cut that only delays packets shows nothing either, since the late answers make the edge hold its reports back. It takes lost connections.

**Fix.** An edge that reached no box also keeps its report until none has returned for 5 s. Each box's return counts once, so one that comes and goes cannot hold the report for ever.

**Test.** `nothingMovesWhenACutOfEveryPathHealsBoxByBox` in `PartialLossTest`. It was not run again on real processes.

**Cost.** A box that stays cut off is blamed 5 to 9 s after the last of the others is back. Not measured.
