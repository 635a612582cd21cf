# The catalog: pages under one head

## The problem

The catalog says which app and slot each hostname belongs to. At a million hostnames it has to take an import in two
minutes, take 50 single changes a second, show a change to every edge within about a second, and let a new edge load all
of it in a few seconds. All of that shares a throttle of 3,000 requests a second with the beats, and one key takes only
a few conditional writes a second. An import must also be all or nothing.

## Options

The first three were ruled out by arithmetic, not built.

| layout | import of a million | one change | following it |
|---|---|---|---|
| An object per hostname | 1,000,000 writes: 333 s at the throttle | 1 write | 1,000 list pages for each poll |
| One object | 1 write | Rewrites about 40 MB of text | Reads it again after each change |
| 256 mutable pages | 256 writes, but not atomic; nor is a move between two pages | 1 write | A listing for each poll, then the pages |
| **Immutable pages, and a head with a log** | 512 writes and 1 | 1 write for a batch, and about 0.6 of a page for each row | 1 conditional get for each poll |

Each row is stored twice: in a page chosen by name, for edges and operators, and in one chosen by slot, so that `status`
and a box's admin port can name a few slots' hostnames without reading the rest. The second copy turned out to be what lets
`recover` lose nothing when a page is corrupt.

## Measured

Against our store at the reference profile, on loopback, with a million hostnames in 16,384 slots and no boxes. The machine
had 32 AMD EPYC cores and was shared, at a load average of 30 to 90, so the times are pessimistic and noisy. Single runs
unless a range is given. The follower and the churn ran the protocol classes in a small program, not in an edge.

| | result |
|---|---|
| `hosts import` of a million | 32 s and 0.9 GB; about 7 s of it creates the slots. No request was throttled. |
| The same again, changing nothing | 19 s |
| `hosts export` | 5.5 s |
| A follower's first load, in a cold JVM | 1.2 to 1.8 s (8 runs); the longest stall of its thread was 90 to 155 ms |
| A follower's heap | 41 to 55 MB. The same rows as objects in a hash map took 145 MB. |
| 50 changes a second for 30 to 40 s, to the commit | p50 0.6 s, p99 1.3 to 1.4 s (2 runs) |
| The same, until a follower has it | p50 0.8 s, p99 1.6 s |
| Bucket requests for that churn | 145 a second: 87 gets, 32 puts, 26 deletes |

## What failed

- **Folding a page as objects.** Parsing, sorting and compressing 4,000 rows for each fold filled the writer's thread.
  Under the churn above, commits took 0.7 to 1.0 s at the median and 1.5 to 2.9 s at p99, and the thread stalled for up to
  730 ms. Merging the page as text, at gzip's fastest level, brought the longest stall to about 80 ms.
- **Binary search in a page.** A lookup of a random name took 3.4 to 8 µs. With a hash index over the same text it takes 1.0 to 1.3 µs.
- **Unpaced pages.** Slot writes were paced but pages were not: under a budget of 200, a test counted 535 requests in a second.
- **Reading doubtful bindings in order.** During a cold start `status` followed the heirs' claims slot by slot, never met a
  dark one, and took 37 s. It now reads in random order, and looks at the beats again between rounds.

## Slow writers and quick ones

A change that folds many pages takes seconds, and would lose the head every time to a writer that commits several times a
second. So such a writer puts a reservation into the head, and the others wait until the head changes or the stated time is
over. It is only a hint: the conditional write still decides. An import of 40,000 into a million, beside 50 changes a second,
finished in 21 s and held those changes up for at most 10 s (measured before the cheaper fold). A writer that dies holding a
reservation costs the next one up to 60 s.

At first every loser reserved, and folded its pages while the others waited. A drill that started two commands of 25 hostnames
a second saw them pile up, to over a minute each. Now a loser folds nothing and lets the log grow, up to 2,048 rows, so its next
attempt is little more than a read and a write. The writer that would pass that bound reserves, and folds for everybody.
At the same rate, 60 commands against 40,000 hostnames then took 1.4 to 3.0 s each, JVM start included, at a lower machine load.

## From a new hostname to its first request

A commit made up to seven round trips in a row: head and roster, name pages, a new slot, the roster, the pages to fold, their
writes, the head. Each waits for the slowest of dozens of calls, and an edit that queues behind a commit pays for two commits. Now all
reads go out together, guessed from the head that was just written, and slots are prepared beside the pages: three in a row.

2,000 `PUT`s at 45 a second to one edge, with 20,000 hostnames, three boxes and the reference store, on a shared machine at a
load average of 39 to 60. Seconds at p50 / p99:

| | to the commit | until that edge serves it | until another edge does |
|---|---|---|---|
| Before (2 runs) | 0.54–0.59 / 1.42–1.53 | 0.60–0.65 / 1.47–1.62 | 0.74–0.81 / 1.62–1.70 |
| After (1 run) | 0.40 / 1.00 | 0.46 / 1.07 | 0.62 / 1.33 |
| Before, at a million hostnames (1 run) | 0.63 / 1.41 | 0.69 / 1.47 | 0.86 / 1.62 |
| After, at a million (1 run) | 0.45 / 1.15 | 0.52 / 1.22 | 0.69 / 1.38 |

A lone `hosts import` took 1.1 to 1.2 s to its first request at the median, before and after. About 0.35 s of that starts the JVM
and 0.45 s connects and reads, going by `--version` and `--dry-run`.

## A move that is never a 404

Rule 10 takes a hostname from its old app before the new one gets it, so two commits are unavoidable. Between them the name was
unknown, or worse, went to a wildcard's app. The tombstone now names the heir, as a suffix of its status that the first release
skips. Edges hold on it, and finish a move that has stood for two looks. Letting edges fall back to the old app after a timeout
would need no writer, but a slow operator could then commit a floor below the generation that they had used.

## Between a wildcard and an exact name

A name answered at generation 7 through `*.w.test`, at 1 once it was added, and fell from 11 to 7 once it was removed. Nothing
fenced the old slot either, so an edge with an older catalog still reached the old app while another reached the new one. With
wildcards among the operator's acts, `GenerationsRise` failed 14 of 300 seeds. Each direction is now a move, with no new field:

| change | what holds the name | what is fenced | what gets the floor |
|---|---|---|---|
| Add a name | A tombstone in its new app, which names that same app as heir | The wildcard's slot, or its tombstones' | The name's row |
| Remove a name | Its tombstone, with the wildcard's app as heir | The name's slot | The wildcard's row |
| Add a wildcard | A tombstone in its new app, if there is anything to fence | The tombstones beneath it, found in every name page | The wildcard's row |

A removal under a wildcard that is moving finishes that move first. Otherwise a stream of removals would keep giving it tombstones
to fence. These were weighed, and not built:

| option | why not |
|---|---|
| A tombstone in the wildcard's app for each name | All of an app's rows are in one page, and a million of these would be about its limit of 64 MB. |
| Take the wildcard itself, and add it again with the name | An import stays one large commit, but every name under the wildcard waits for it, and additions undo each other's fences. |
| Fence the next version before committing it | An operator that dies leaves the slot shut until somebody else changes the catalog. |
| A new kind of heir that means "the wildcard" | An edge of 0.2.0 would finish the move by making an app of that name. |

Measured on loopback, on two to four cores of a shared machine. Single runs unless a range is given.

| | before | after |
|---|---|---|
| Import of a million, reference store, no wildcard (2 runs each) | 18 to 22 s, 0.86 GB | 18 to 21 s, 0.68 GB |
| The same under a live wildcard | 20 s, 0.86 GB | 57 s, 1.9 GB |
| Adding a wildcard beside a million names | 0.7 s | 1.5 s |

With three boxes, two edges and a store without latency, the import under a wildcard took 66 s. A request for one of its names was
held for 25 s and refused; one for another name under the wildcard waited 5.6 s. An edge finishes at most 10,000 moves at a time,
since such an import looks abandoned. On that store, 400 `PUT`s in about 17 s under a wildcard took 0.27 s at the median and handed its
slot over about 170 times; no request to it failed, and the slowest took 0.7 s.

## Collecting tombstones

A tombstone does two jobs: it says which slot to fence against stale edges, and how high to start. Whatever forgets it must do both
for a name that it no longer knows. These were weighed, and only the last was built.

| option | why not |
|---|---|
| A floor for each page or for the catalog | Every new hostname then needs its slot raised, which is a handover on the path of an add. The first release would drop the field, or ignore it and break rule 10. It does not fence. |
| A filter of forgotten names | It fills up, and then is that floor. |
| **Raise and fence every slot, then forget** | One paced handover for each slot. Afterwards no writer needs to know that anything was forgotten. |

The plan is a row, so rivals share it and the first release carries it along. At 25 removals a second, the threshold of 100,000
means a collection about hourly, and every five hours at a million hostnames (arithmetic).

Measured once: two edges collected 120,000 tombstones beside 40,000 hostnames in 1,024 slots, by themselves. None of 9,160 requests
to the demo app failed, the slowest took 0.18 s, and the slowest `PUT` of a hostname 3.6 s.

Collection once forgot an app that had no hostname and no committed state. That took "no state in the bucket" for "no data", but
most apps keep theirs elsewhere under their name, which a new customer could then get. Now only `apps delete` frees a name. Collection
also wrote an object for every unopened slot, for the sake of the first release; a row in such a slot now gets the floor itself.

## What is left

- Each commit that adds a name under a live wildcard hands the wildcard's slot over, even if no request ever named it. A generation is
  a slot's, so nothing smaller can be fenced.
- An app that has no hostname keeps its rows until it is deleted, so churn without `apps delete` grows the catalog.
- The page count was fixed, until [pages came to split](ten-million-apps.md).
