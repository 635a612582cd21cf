# F160: a fleet that moved to a lagging replica served old data

**Found by** an independent test of the fix of [F128](F128-box-back-from-a-drill-halts-the-fleet.md), which caused it.

**How it showed.** With the roster unchanged and only a commit missing, a box served a count of 1 for 3. And where one box remembered nothing, that one served the old data while the others kept out in silence.

**Cause.** At a new address a box dropped what it knew of the bindings, and what it had seen elsewhere halted nobody.

**Fix** (b8881bd). The new address is judged in three ways:

| its roster | the box |
|---|---|
| Names the last write that the box saw | Has one history with it, and compares the bindings as ever. |
| Has the same floor and a lower revision | Halts it. A real bucket is hardly ever behind its copy, unless the copy ran without `recover`. |
| Is at odds in another way | Keeps out. |

**Tests.** One in `DamageIT`, on a replica that is behind; and `RollbackTest.aRestartedBoxRemembersItsBindings` at another address. An independent review undid the first two rules: the replica was then never halted, nor was the roster in `RollbackTest`.

**Cost.** A box that was lent to a copy halts the real fleet if that copy ran without `recover` and got ahead of it.
