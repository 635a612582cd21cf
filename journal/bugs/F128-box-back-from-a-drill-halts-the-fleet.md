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

**F160: that fix gave too much away.** An independent test of it moved a fleet to a replica that lagged. With the roster unchanged and only a commit missing, the box served a count of 1 for 3, since it had dropped
what it knew of the bindings. And with a box that remembered nothing, that one served the old data while the others kept out in silence. So the new address is now judged in three ways:

| its roster | the box |
|---|---|
| Names the last write that the box saw | Has one history with it, and compares the bindings as ever. |
| Has the same floor and a lower revision | Halts it. A real bucket is hardly ever behind its copy, unless the copy ran without `recover`. |
| Is at odds in another way | Keeps out. |

**Tests.** Two in `DamageIT`, on a box that has run on a copy and on a replica that is behind; and `RollbackTest.aRestartedBoxRemembersItsBindings` at another address.

**Cost.** An operator deletes a file. A copy that is reached at the real bucket's own address still looks like it.

**Without the fix,** as an independent review ran it. With the address ignored, the test of a box that has run on a copy finds the fleet halted; at first it only timed out on the missing message, and was mended. With F160's two rules undone, the replica is never halted, nor is the roster in `RollbackTest` at another address.
