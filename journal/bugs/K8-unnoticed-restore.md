# K8: a restore that no running node notices

**Found by** the documents, which named it as an assumption. An independent test of recovery then showed it.

**How it showed.** Every node was stopped, an older copy of the bucket was restored, and the nodes were started again. They served old data at old generations.

**Cause.** What a node had seen ended with its process.

**Fix.** Once a second (less often beyond 1,000 slots), and as it stops, a box writes to `bucket-seen.json` in `--data`: where the roster stood, the newest version that it has seen of each binding,
and any proof of damage. It judges the first roster and each binding by that, and halts the fleet as a running box would. The file can only stop a fleet, so one that is missing, corrupt or another cluster's is ignored.
A thread of its own writes it, so a bad disk delays no beat.

The halt's revision is above the remembered one, and `recover` starts above the halt. So generations rise, and the box can join, even if the store's clock has stepped back too.

**What is left.** Nothing can help if every box has lost its `--data`, and a box of the Java library has none. A box with an empty `--data` that starts first serves old data until one that remembers is back.
If only one binding went back, only a box that had seen it can tell.

**Tests.** `DamageIT.aBoxThatWasStoppedThroughARestoreRemembersTheNewerBucket`, and three in `RollbackTest`.

**Cost.** A small synced write a second at most; not measured. Restarting the nodes no longer clears damage whose halt had yet to land.

**Narrowed in 0.6.0** to a snapshot that keeps its timestamps; see [backups and recovery](../backup-and-recovery.md).

**Narrowed in 0.6.1.** The argument below was taken to cover every fleet whose boxes have no memory. It does not: an edge's `--data` holds the roster, and was read only in an outage. An edge now holds the first roster that it reads against that one,
and reports a rollback as a running edge does. It saves the roster only at each new epoch, and knows nothing of commits. That costs one small read as it starts.
`EdgeRestartTest.anEdgeThatWasOffThroughARestoreRemembersTheNewerBucket` shows it.

**The rest has no fix.** A node's acts depend only on its disk, its clock, its messages and the store's replies. Take two histories that agree until a snapshot at time T.

- In A, every machine loses power and its disk at T.
- In B, the fleet first confirms one more commit. Then the same happens, and the store is put back on the snapshot.

Start a new box at the same later time in both. It has no disk and no peer, and the store has the same bytes, tags, stamps and clock. So it takes the same first step, leaves the same store, and by induction takes every step alike.
In A, promise 4 has it serve within 60 s with no operator. So it serves in B, without the commit. Nothing more that is stored helps, since the snapshot has that too.
Only a memory outside the bucket would, and the brief gives the boxes nothing else in common. `ColdStartTest.anOldDiskThatNoNodeRemembersIsNotServed` is B, and is expected to fail. `aSoundFleetStartsHoweverTheStoresClockHasStepped` is A.
