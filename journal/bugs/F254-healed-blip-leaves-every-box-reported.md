# F254: after a blip, an edge went on saying that it reached no box

**Found by** an independent test of the operator's tools.

**How it showed.** An edge's paths to all boxes stalled for 0.8 to 1 s. For 12 s it was then unready, or `status` called every hostname dark, while every request succeeded.

**Cause.** A survey that began with every box in doubt had none to try, and so found that the edge reached none, even if all had answered by its end. With no box failing, no other survey followed.

**Fix.** Such a survey starts again.

**Tried.** Renewing a report of no box until a survey withdraws it. No stall of 0.5 to 5 s, with 3 or 8 boxes, needed that in the simulator, so it was left out.

**Test.** `PartialLossTest.anEdgeWhosePathsHealDuringItsSurveyLeavesNoReportStanding`. Without the fix, four of its eleven stalls fail.

**Cost.** That report can come 0.35 s later.
