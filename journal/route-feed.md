# A cursor that any edge can take

**Not shipped.** The route feed is in no release. Its code is in [commit f4db03ba](refused-features.md).

## The problem

A user's own proxy needs every route, and then each change, from whichever edge is up. A route has two sources. The catalog has one version number.
The slots' owners have none: each edge hears the boxes in its own order, and "dark" is one edge's opinion.

## Options

Only the last was built. The others were ruled out on paper.

| the cursor holds | why not |
|---|---|
| A place in a log that the edge keeps | No other edge knows it, and a restart loses it. An import of ten million names overflows it. |
| The roster's epoch | A claim follows its epoch by any length of time, and a lapsed lease has no epoch. |
| A time, with an overlap | An edge can be later than any overlap. |
| Every slot's generation | 8,192 of them do not fit in a request line. |
| **The catalog's version, and a digest for each of 128 groups of slots** | It is 1.4 kB, and twice that within a long change. |

## The design

**Hostnames.** Every row says which version wrote it, and a removed one stays for 10,000 versions. So the catalog is its own log, and 410 means that the tombstones
may be gone. Only the head's log is searched if it reaches back far enough, and otherwise the pages that are newer than the cursor.

**Slots.** An edge remembers the last 64 states of each group by digest. If it knows the cursor's, it sends just the slots that differ, and otherwise the whole group.

**Large changes.** A reader is brought up to date in passes over the names, and the list is merely the first pass. A slot can be dark for one page and well before and after it.
Comparing the two ends of the pass would leave those names dark for good. So a slot that differed between two pages is recorded as mixed, which matches nothing.

**Edges that are behind.** An edge with an older catalog than the cursor's reads the bucket, and meanwhile gives the cursor back with no changes. If a fresh read is still older,
or from another recovery, the answer is 410: what a restore removed has no tombstone. A new edge answers only once it has tried every box, or it would call them all dark.

Owners are each edge's own view. So a reader that changes edge can see an earlier owner until the second edge has heard of the move, and that box refuses.

## Figures

CPU time of `RouteFeed` alone, with 8,192 slots and no JSON, on a busy machine:

| hostnames | 40,000 | 1,000,000 | 10,000,000 |
|---|---|---|---|
| The whole list | 0.45 s | 3.3 s | 23 s |
| One added hostname | 0.2 ms | 0.7 ms | 2.1 ms |
| 14 slots change owner, by parsing every row, as `/v1/changes` does | 47 ms | 430 ms | 6,200 ms |
| The same, testing slot and version in the packed bytes | 5 ms | 44 ms | 380 ms |

An edge keeps no pages by slot, so each reader pays that scan for each change of owners. An index of two bytes a name would spare it, and was not built.

## A wrong guess

"Edges pass through the same states, so an unknown digest is rare." In `bench/routes.py` the reader takes turns between two edges, and for 84 orphans it once got 65,016 routes.
The likely cause is that edges reach a dead box's lease end at different moments. A digest is a sum, so an edge now also tries each state that is one step from those it has seen:
one slot dark, or one claim apart. The next two runs sent 168 routes each, the least possible. After a death among a million names, a restarted edge sends 1,709 routes where it sent 109,375.
