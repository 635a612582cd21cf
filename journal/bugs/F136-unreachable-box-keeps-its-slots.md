# F136: an unreachable box kept its slots, in two cases

**Found by** an independent test of witnesses, by reading. The simulator showed both.

| while | cause | fix | test |
|---|---|---|---|
| Every other box was on probation | Only a box that shuts down gave slots to one that is not fit. | So does an unreachable box, to any that is reached. | `anUnreachableBoxHandsOverToOneOnProbationIfThereIsNoOther` in `ProbationTest` |
| The one edge that reached it had lost the bucket | That edge was unready, and so got no traffic. But its answers kept the box from reading the other's report. | Such an edge says that its requests do not get through, and a box takes that as it takes silence. | `aBoxThatOnlyAnUnreadyEdgeReachesHandsItsSlotsOver` in `PartialLossTest` |

**Cost.** While every edge is without the bucket, boxes read `edges` as they do when every edge is dead. Not measured.
