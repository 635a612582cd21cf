# F28: an edge that notices a restore cannot halt the fleet

**Found by** an independent test of recovery, under the shipped policies.

**How it showed.** One edge ran through a restore, and refused everything. Its halt got 403. A new box and a new edge served the old data.

**Cause.** A halt is a write to `roster`, which an edge's policy forbids.

**Fix.** The edge keeps a `DamageReport` in `edges`, the one object that it may write. A box reads that object before it first listens to any edge,
so no new box or edge serves first, and wardens poll it every 2 s for those that are linked already. The box writes the halt. A report names the cluster and
the floor that its author knew, so one that is late, or left behind, means nothing to a recovered fleet.

| option | why not |
|---|---|
| A message on the links | The edge does not follow a roster that it distrusts, so it has no link to the boxes that joined it. |
| Let edges write `roster` | Deployed policies would stay as they are, and an edge could then name heirs. |

**Tests.** `RollbackTest.anEdgeThatAloneSawTheNewerRosterHasABoxHaltIt`; the simulator's `RollbackHalts`.

**Cost.** 1.5 reads a second for the fleet. An edge's credentials can now have the fleet halted. Boxes of 0.4.0 ignore the report, and its edges drop it, so it is put back every second.
