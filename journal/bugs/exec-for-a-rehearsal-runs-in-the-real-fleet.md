# `apps exec` for a rehearsal ran in the real fleet

**Found by** an independent test of the clients (`exec-for-a-rehearsal-runs-in-the-real-fleet`).

**How it showed.** With the rehearsal's bucket, on the real edge's machine, it removed a file of the real app.

**Cause.** Both buckets listed an edge at `127.0.0.1:9080`, and a copy has the same app ids.

**Fix.** A command asks an edge for its cluster's id before it uses it, and compares that with the bucket's (`EdgeClient`). That covers `exec`, `logs` and a failed deploy's output.

**Not built.** A header with the cluster's id, which an edge of 0.7.0 would ignore. A rehearsal of an upgrade meets just such an edge.

**Cost.** One more call, for which both the command and the edge must reach the bucket. `apps logs --edge` goes on with a warning if the command cannot.

**Tests.** `TwoClustersIT`.
