# F128: a box that had run on a copy of the bucket halted the real fleet

**Found by** an independent test of the core. It came in with the fix for K8.

**How it showed.** A box was lent to a restore drill with its usual `--data`. Back on the real bucket, it reported that the roster had gone back, and every hostname was refused until `recover`.

**Cause.** What a box remembers was tied to the cluster's id, which a copy shares.

**Fix.** It also remembers the bucket's address. What it saw at another address halts nobody. If that was further on, the box keeps out, and its log gives both ways forward.

| option | result |
|---|---|
| Ignore what was seen at another address | A backup that is restored to a new bucket would go unnoticed, which is K8 again. |
| Remember each address apart | A box that first ran in the drill has only the copy to go by, and is no better off. |
| Keep out | **Kept.** After a restore every box that remembers does so, and after a drill only the one that was lent. |

That fix gave too much away, so a new address is now judged by its history: see [F160](F160-lagging-replica-serves-old-data.md).

**Test.** One in `DamageIT`, on a box that has run on a copy.

**Cost.** An operator deletes a file. A copy that is reached at the real bucket's own address still looks like it.

**Without the fix,** as an independent review ran it. With the address ignored, the test of a box that has run on a copy finds the fleet halted; at first it only timed out on the missing message, and was mended.
