# F26: an owner adopts an older state

**Found by** an independent test of recovery.

**How it showed.** The bucket forgot one commit, and `apps restart` or `apps move` then wrote the binding. The running owner took the older
state up, and gave count 4 after confirming 5.

**Cause.** A rollback was known only by a lower sequence number. Any write on top of the old version raises that number again.

**Fix.** History is compared, and not counters.

| who | demands |
|---|---|
| An owner (`Holding`) | Within its generation, exactly the states that it last confirmed, or those of its own write whose fate was hidden. A binding that has passed to another box without a release is proof too, if a later read of the roster still lists the owner. |
| Any box (`SeenBinding`) | No lower sequence or generation, no other write under the same sequence, and no other owner under the same generation. |
| A reader of the catalog that is over 32 versions behind | That the pages and logged rows which it knew are still there or were replaced later, and that no others are as old. Any history used to pass. |
| A reader of the roster that is over 32 revisions behind | That the change which made its epoch has the same time, if the roster still holds it. |

The last two are evidence and not a full comparison: a rival history that has since replaced all that the reader knew cannot be told from its own.

**Tests.** `RollbackTest.anOperatorsWritesDoNotHideTheLostCommit`, `CatalogFollowerTest.aReaderThatMissedManyVersionsTellsAnotherHistoryFromItsOwn`,
`RosterHeadTest`, and the simulator's `OwnerKeepsState`: see [simulated rollbacks](../simulated-rollbacks.md).

**Cost.** None in requests or formats.
