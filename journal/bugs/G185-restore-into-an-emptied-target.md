# G185: a restore into an emptied target makes two fleets

**Closed in 0.7.0.** A restore that cannot read its source now needs the operator's word. [The design](../restoring-elsewhere.md). The rest describes 0.6.1.

**Found by** an independent test of the operator's tools, with real processes: `restore-into-an-emptied-target-makes-two-fleets`.

**How it showed.** The mover died between beginning the move and freezing the roster. The target was emptied, and a backup restored into it. The old box served on from the source, and both fleets confirmed commits of one app.

**Cause.** Nodes learnt of a move only from a frozen or missing object. A repeat took the emptied target for a move that was over, and froze nothing.

**Fix.** A node that has answered a proposal reads it until it is decided, and follows it if it has begun. Whoever is about to freeze a key freezes the roster first.
A repeat freezes the roster whatever has become of the target, and only then says which bucket to restore.

The manual's rule, to restore into whichever bucket was emptied, could not be made safe. Before the move begins the fleet is whole in the source, after its end it is whole in the target, and an empty bucket
cannot tell `restore` that. So the operator repeats the move, which sees both buckets.

**Not chosen.** Freezing the roster before the record says that the move has begun: a mover that died between the two would leave nodes of 0.6.0 dark.

**Cost.** Each node reads an undecided proposal every 4 s. A box withdraws one that has stood for ten minutes, so a mover that is paused for so long must be run again. A box reads the source's roster once more in each move.

With that change the test of 600 boxes held a request for 7.1 s. The new reads were the wrong guess. In a run with fewer of them the fleet met the throttle a minute later, when owners checked their bindings after an edge's listing,
which costs several reads each in a move. The first of those checks are now spread over six times as long, and the busiest second fell from 3,260 requests to 2,914.

**With no repeat.** An operator who skipped the repeat still got two fleets, if the mover died before the move began. An emptied target has the bytes of a new bucket, so only the source can tell, and nothing named it.
A backup now stores its bucket's address. Before `restore` makes a cluster where there is none, it reads that bucket (`Origin`). It refuses if the move's record there names this bucket, and a box still beats there.
That happens during the wait for the leases, so it costs no time. It does send signed reads to the address in the backup.

| option | why not |
|---|---|
| Refuse whenever the backup's fleet runs elsewhere | That is every rehearsal of a restore. |
| Boxes put the target's marker back while the proposal stands | It is withdrawn after ten minutes, and an operator may take longer. |
| Nodes stop when a cluster appears in a proposed target | An `init` of another cluster there would stop a sound fleet. |
| Let this rule replace the nodes' reads of the proposal | Those also work when the source cannot be asked. |
| One stored fact in place of the marker, the reservation and the record's copy (G187, G188) | Each of those bugs was the loss of the one object that held the fact. Either bucket must know the standing by itself, and outlast the loss of an object, so each needs two. |

`restore` and the repeated move could also each say to run the other, when a copy landed in the target after it was emptied. `LostRoot` now says to empty it again.
It cannot do that itself, since a live fleet that has lost both cluster objects leaves the same signs.

**What is left.** `restore` goes ahead if it cannot read the source, since the loss of a bucket is what it is for. A backup of 0.6.0 names no bucket, and one from before an earlier move names another.
No rule of `restore` can mend that. Take a source that was destroyed, and one that is only out of reach while its fleet runs. The backup, the empty target and the unanswered reads are the same, for as long as `restore` cares to wait.
It must go ahead for the first, and so does for the second. Nor can the old fleet stop instead: it may be cut off from the target too, and must serve while its own bucket answers. Only the operator knows which it is.
`RestoreBesideItsFleetTest.norIfTheSourceWasAwayDuringTheRestore` is expected to fail.

**That has no fix but the operator's word.** Take two histories with the same backup and the same empty target. In one, the source and its fleet are destroyed. In the other they run on, and neither they nor the operator can reach the other's bucket.
`restore` sees the same in both, and must succeed in the first. The old fleet cannot tell the second from a proposal whose target is merely away, in which it must serve. So both serve.
A flag that every restore after a disaster had to carry would be given in both.

**Tests.** `RestoreBesideItsFleetTest`. `LossInAnInterruptedMoveTest` kills the mover at each of its calls, loses each of the move's own objects or empties either bucket, at once and 10 s later, and then follows the manual. It also found that `recover`
in a move wrote a lost `cluster` as a frozen object, and then wrote over that. That object is now written where it is read, in the source. `move.pml` is unchanged: it models one key's crossing, and not how the move's standing is stored.
