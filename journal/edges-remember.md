# Edges remember what visitors saw

**The problem.** A box confirms a commit and dies before its next beat, and the store forgets the commit. The bucket then looks as if it had never been made (G18). The proof that nothing can
notice assumes a fleet with no edge. But a visitor who saw the commit got it through one.

Each reply now carries its binding's generation and sequence, read from one version. Pairing the sequence with the generation that the edge routed by was the first plan. It could halt a sound fleet, should
a box that has just lost its slot hold the heir's version.

| how the edge uses it | verdict |
|---|---|
| Send it with every request, for the box to check | More bytes on the request path, and the heir would need to remember what it had claimed over. |
| **Check each claim that a box tells of** | Kept. The word now has the claim's sequence, and a claim at or below a sequence that was seen has replaced it. It costs nothing for each request, but protects only this edge's visitors until the halt spreads. |
| **Add it to the notice of a seal** | Kept too. The heir then makes no claim, so no edge serves the older state. It also catches a loss that operators' writes have made up for, which the check of the claim misses. |

Neither costs a request of the bucket. The versions are saved in `--data` every 5 s, with the cluster and its floor, so that a recovery, or another bucket, voids them.

**Still missed:** a commit that only a WebSocket's later messages or a job showed, and one whose edge died with the box.

**Tests.** `ForgottenCommitTest`, and `forget.pml`. Two tests in `RollbackTest` were about what beats and a box's own disk find out. The edge now found it first, so they restart the edge with an empty disk.
