# F230: after an outage, a 257th edge took a running edge's place

**Found by** a reading of the edge, and shown with two real edges and 255 entries that a script had written.

**How it showed.** After an outage of 4 minutes, the edge that had been refused was listed, and the oldest running one was not. That one put itself back, at the cost of the next.

**Cause.** An edge counts as stopped once its date is five minutes old. A running edge's can be half that, and nobody renews one in an outage.

**Fix.** An edge whose renewal has taken over 3 s moves every date on by the time since the newest, before it judges or writes them.

**Weighed.** A newcomer could watch a stale date for a round of renewals. That would delay every start by 30 s in a fleet whose edges take new names.

An edge of 0.4.0 still judges the old way, until one of ours has written. So does one that starts in the moment between the bucket's return and that write.

**Tests.** `EdgeLimitTest.norDoesItAfterAnOutageInWhichNoEdgeCouldRenewItsDate`, and the one after it.

**Cost.** A stopped edge's five minutes leave out an outage, and the quiet before it, which is 2.5 minutes at most while an edge runs. No more requests.
